# Bug 19: one call, follow-up or deploy killed or hung proxy after proxy

State: fixed

Found by: the review at 52a7f88

**How it showed.** `text.rsplit(None, count)` with a caller's count of 99,999,999,999 killed 3 of 9 proxies. At a module's top level it killed all 9,
and in a follow-up it killed 60 in a minute, as they were restarted. A `sorted` whose key function enlarged earlier keys hung three.

**Cause.** A builtin pays a guessed price before it runs, and nothing can stop it afterwards. Some guesses were wrong: those of `rsplit`, `fail`, `sorted`,
`strip`, searches for long substrings, formats, the printing of deep values, and errors that quote a key. `many` and `priority` paid nothing.
Compiling was slow for nested lambdas, and for long chains of `if` clauses or of `elif`. Each new holder ran a deadly follow-up again.

**Fix.**
- Every builtin is metered unless it is listed as constant, and those prices are mended. Functions and comprehensions nest 16 deep, and each `if` or `elif` counts towards the depth of 500.
- A test takes every builtin and method from the interpreter, adds every operator, and tries each on all pairs of 55 hostile values. It fails if a step takes
  30 times its time or 20 times its memory. It is in `make slow`, so CI runs it, and an upgrade of Go or Starlark cannot spoil a price unseen. It reads the thread's processor time, so a busy machine does not fail it.
- Should a price be wrong all the same, a proxy notes in the mapped file `running` which follow-up it is running. One that was running at two of its deaths ends
  as failed there. A proxy that one hangs for 10 s exits. So a follow-up kills each proxy twice at most, if they keep their data folders.
  Since [bug 165](bug-165-innocent-follow-up-failed.md), only deaths that the run is to blame for count.

**Tests.** On real processes: `TestNoArgumentOfACallKillsAProxy`, `TestNoDeployKillsAProxy`, `TestNoFollowUpKillsProxiesForEver`, `TestNoSortKeepsAProxyForEver`, and
`TestAFollowUpThatKillsOrHangsItsHolderEndsAsFailed`, which builds a program with a deadly builtin. Of units: `TestNoStatementCostsFarMoreThanItPays`,
`TestNoArgumentMakesABuiltinAllocateWithoutBound`, `TestACallThatTakesSecondsIsStoppedByALimit`, `TestNoErrorOrPrintingAllocatesWithoutBound`,
`TestNoSingleStepTakesManyTimesTheLimit`, `TestNoModuleTakesSecondsToBeRefused`, `TestAFollowUpIsRefusedAfterTwoDeathsUntilItHasNewCode`. The control is `TestHonestCallsOnLargeInputsPass`.

**Cost.** Formats, deep values and keys of over 1 kB take more steps. Modules have two more limits. A data folder has one more file, of 4 kB. A follow-up's note is two
writes to memory; its time was not measured.

**Options that lost.** Only a fork of the interpreter, or a process of its own, would bound a step by construction and not by test.
To count a follow-up's starts in the log would add a commit to each, and would blame all that were started together with the deadly one.
