# Bug 279: `--if-version 010` meant version 8

State: fixed

Found by: a tester of the clients

**How it showed.** `fletch put o 2 --if-version 010` overwrote an object at version 8.

**Cause.** The flag's library takes a leading zero for octal.

**Fix.** Every flag that names a version is decimal: `--if-version`, `procedures show --version` and `procedures rollback --to`.

**Test.** `TestAVersionIsDecimal`.

**Cost.** A version such as `0x10` is refused.
