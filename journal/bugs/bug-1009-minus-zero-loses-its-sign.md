# Bug 1009: a call turns an untouched `-0` into `0`

State: fixed

Found by: a test of procedures from outside

**How it showed.** `{"a":-0}` was stored, and a call set another field.

**Cause.** It was read as the integer 0. Only floats keep their spelling, by their address, and Starlark's small integers have none.

**Fix.** `-0` is a float, which is what the programs that write it mean. To keep it an integer, its place would have to be remembered, and that goes wrong when a list shifts.

**Test.** `TestMinusZeroKeepsItsSign`.

**Cost.** `-0` no longer passes for an `"int"`.
