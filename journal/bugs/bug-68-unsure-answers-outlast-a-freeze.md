# Bug 68: unsure acknowledgements outlasted a freeze

State: fixed

Found by: the review at 52a7f88

**How it showed.** In a test of one group, a deposed leader was frozen with its clock. Three disks went back in turn, and each acknowledged one of its old messages. It woke to five acknowledgements, and committed an entry that the others had replaced.

**Cause.** Unsure acknowledgements and votes expired after two seconds on the receiver's clock.

**Fix.** They count only from processes that all ran at one moment, when at most two can have had old disks. A leader that hears of a restart takes a new stamp, and an unsure follower counts once it has echoed that.
A candidate counts an unsure vote only from the process that also granted the pre-vote. The timer is gone.

**Tests.** `TestUnsureAcknowledgementsDoNotOutlastAFreeze`, `TestUnsureAcknowledgementsExpire`, `TestUnsureVotesExpire` and `TestAVoteFromBeforeARollbackDoesNotCompleteAllFive`.

**Cost.** No new message: the echo comes with the entry that a restart causes anyway. A voter that restarts between pre-vote and vote may cost a ballot. Not measured.
