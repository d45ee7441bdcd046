# Bug 861: a closed port could turn a handover into an election

State: fixed

Found by: `TestARollingRestartFailsNoOperation`, in the gate

**How it showed.** A proxy stepped aside, and its successor led two terms later, unplanned. That took about 60 ms longer.

**Cause.** An invited candidate put off its next ballot only once it had counted a vote, and its own waits for the disk. If the old leader exited before that, its closed port began another ballot.
The lease had hidden this, until [a closed port ended it](../closed-ports.md). Our first test held up only the others' votes, and passed.

**Fix.** It puts off the next ballot as it takes the invitation.

**Test.** `TestAClosedPortDoesNotUpsetAHandover`.
