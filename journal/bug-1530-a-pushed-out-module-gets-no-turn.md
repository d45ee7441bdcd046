# Bug 1530: a module that was pushed out may get no turn

State: open

Found by: a test of the fix for bug 1273, from outside

**How it shows.** 200 clients call 40 modules of 12 MB at a proxy with 512 MiB. Of six single calls of further modules, three time out after 10 s, as do 5 to 13% of the others. No answer is wrong.
Before the fix of [bug 1273](bug-1273-modules-that-do-not-fit.md), 97% of such calls failed.

**Cause.** After each rest, the module that is asked for first is compiled, however long others have waited. A call also leaves its holder's queue after 3 s, unless its origin sends it again. An origin that has seen long waits does that late.

**Tried.** The module that had been wanted longest went first. If it lost its place with its waiter, all six calls timed out. If it kept it, all six were served in about 8 s, but 16% of the others timed out. So the waiters must be kept too, which was not tried.

**Test.** `TestAModuleThatWasPushedOutGetsItsTurn` is expected to fail.
