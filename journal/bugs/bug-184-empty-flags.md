# Bug 184: an empty flag was taken for its default

State: fixed

Found by: a tester of the fixes of commands

**How it showed.** `safe-to-stop --url ""` answered for the proxy of `$FLETCH_URL`, and `endpoint set --secret-file ""` kept the old secret. Both exited with 0.

**Cause.** As in bug 141, a script's unset variable looked like a flag that was left out.

**Fix.** `--url`, `--via`, `--cluster`, `--token-file` and `--secret-file` are refused if they are given and empty.

**Tests.** `TestAnEmptyFlagIsNotTakenForItsDefault`.

**Cost.** A script that relied on an empty flag must leave it out.
