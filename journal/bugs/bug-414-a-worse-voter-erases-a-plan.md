# Bug 414: a voter with a worse log made a whole plan be discarded, though that had the only good copy

State: fixed

Found by: a tester of the rebuilt recovery, on real processes. It was never released

**How it showed.** A plan from the best log was waiting for approval, when that survivor died for good. A stale voter was started, as the manual asks. The plan was discarded, and the next one undid confirmed writes.

**Cause.** We took a hidden successor for a cache that can always be made again, and threw it away at any news: a voter's return, or the loss of another shelf. But its survivor may be gone.

**Fix.** Only a better log discards a whole plan. A voter that returns holds up the publication until it has told what it has. A shelf that is lost later waits, and gets the next successor: the plan stays true, since nothing that it revives can come to life.

**Tests.** `TestAWorseSurvivorLeavesAWholePlanAlone`, `TestAShelfThatIsLostMeanwhileLeavesAWholePlanAlone`, `TestAVoterThatReturnsHoldsAPlanUpUntilItHasToldItsLog`.

**Cost.** That later shelf waits for the first plan's approval, and then for a fence of its own.
This left two more ways to discard the only copy: [415](bug-415-a-better-log-erases-another-shelf.md) and [416](bug-416-a-silent-successor-is-erased.md).
