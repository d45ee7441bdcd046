# Bug 1063: after the documented install, `fletch test` fails in the user's project

State: fixed

Found by: a test of an application engineer's work

**How it showed.** It printed `45 passed, 28 failed`, and not `4 passed`.

**Cause.** It walked into the clone of Fletch, some of whose tests fail on purpose.

**Fix.** It skips a folder that has Fletch's own `go.mod`, unless that is named. Skipping every nested repository could hide users' tests.

**Test.** `TestFletchsOwnSourceIsNoPartOfAProject`.

**Cost.** None.
