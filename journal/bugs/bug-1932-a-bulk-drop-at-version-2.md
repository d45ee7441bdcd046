# Bug 1932: at cluster version 2, `follow-ups drop --all` misses the timers of moving objects

State: fixed

Found by: a test of the fix of [bug 1871](bug-1871-a-bulk-drop-misses-moving-timers.md) from outside

**How it shows.** Six real proxies are upgraded from 4fe11fcb, and eight objects with a timer each are written from everywhere. Until the version is raised, the command ends with 0 and leaves 5 to 7 of them. Afterwards it leaves none.

**Cause.** That of bug 1871. Its fix needs fields of format 3.

**Why it cannot take them all.** Format 2 is frozen. Its step that drops a follow-up has no condition, so a chase would take one that has been retried or has failed since, which nobody chose. Its response cannot say that one was missed either.
A shelf could withhold its answer once a chosen one has left, but no drop would then succeed in a busy cluster. And a holder that runs 4fe11fcb would do neither.

**Fix.** The drop claims only what it can prove. Below version 3 it does its work, and calls every shelf unfinished. The command then ends with 1, and advises `raise-version`.

**Test.** `TestABulkDropAtVersion2DoesNotClaimOneThatMovesMeanwhile`, and `TestABulkDropAtVersion2AdvisesRaisingIt` for the command.
