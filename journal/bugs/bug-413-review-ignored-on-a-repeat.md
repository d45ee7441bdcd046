# Bug 413: `fletch recover --review` published a recovery that had begun without the flag

State: fixed

Found by: a tester of the rebuilt recovery, on real processes. It was never released

**How it showed.** The command was interrupted, and run again with `--review` before there was a plan. The plan was published unseen, and the command exited with 0.

**Cause.** For a shelf that had been given up, the command sent nothing.

**Fix.** It sends the request for a review for those too, without `--assume-stopped` unless that is meant for them. If the recovery has been published by then, it says so and exits with 1.

**Test.** `TestAReviewHoldsARecoveryThatHasBegunOrSaysThatItIsTooLate`.

**Cost.** None.
