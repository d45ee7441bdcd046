# Bug 1663: a mistyped `revert` succeeded

State: fixed

Found by: a review of the code

**How it showed.** With a misspelt `--written-by`, or a `--since` in the future, `revert` undid nothing and ended with 0.

**Cause.** Only `--operation` had to meet a change.

**Fix.** A revert that finds nothing fails if its time is in the future, or the cluster knows no such module or version.

**Test.** `TestARevertFailsIfNoChangeCouldMeetItsConditions`.

**Cost.** One more request in that case.
