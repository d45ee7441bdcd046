# Bug 1530: a module that was pushed out could get no turn

State: fixed

Found by: a test of the fix for bug 1273, from outside

**How it showed.** 200 clients called 40 modules of 12 MB at a proxy with 512 MiB. Of six single calls of further modules, three timed out after 10 s, as did 5 to 13% of the others. No answer was wrong.
Before the fix of [bug 1273](bug-1273-modules-that-do-not-fit.md), 97% of such calls failed.

**Cause.** After each rest, the module that was asked for first was compiled, however long others had waited. A call also left its holder's queue after 3 s, unless its origin sent it again. An origin that has seen long waits does that late.

**Fix.** The module that has been wanted longest goes first, and a call that waits for its module stays until its own deadline. A module that nobody has asked for in half a second loses its place.
With 200 clients and 40 tables of 9,000 entries, 16 s gave 698 answers and 187 timeouts before, and 1,236 and none after. The six single calls took 3 to 9.8 s, and now 6.8 to 7.8 s.

**What failed.** The order alone. If a module lost its place with its waiter, all six calls timed out. If it kept it, all six were served in about 8 s, but 16% of the others timed out.

**Tests.** `TestAModuleThatWasPushedOutGetsItsTurn` and `TestACallKeepsWaitingForItsModuleWithoutARetry`.

**Cost.** No call is lucky any more: each waits for all the modules before it, which may be longer than its timeout if those are very many. A call whose origin has died may keep its objects until its turn.
