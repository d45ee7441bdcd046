# Bug 1624: a module passes its limit on rules

State: fixed

Found by: a test of procedures from outside

**How it shows.** A module with two calls of `allow_read`, of 200 patterns each, is deployed. The limit is 256 rules. It breaks PROC-N5.

**Cause.** The count was checked only before each declaration, and one may add 256.

**Fix.** A deploy, `fletch try` and `fletch test` check the total. Compiling and a rollback do not, so a module that is stored goes on running.

**Test.** `TestADeployCountsEachPatternAsARule`.

**Cost.** Such a module must move some patterns to another before its next deploy.
