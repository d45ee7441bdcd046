# Bug 2580: a start read the front log while another process could still write to it

State: fixed

Found by: a second reading of [the front log](../front-log.md), before its release

**How it showed.** A start read `store/synced` before it took Pebble's lock. If the last process confirmed more records in between and was then killed, the start went on without them, and wrote over them.
A test lost a synced entry so. The gap is about a millisecond, unless the new process is held up.

Pebble's lock alone would not do. We froze the disk under a real writer and killed it, four times. Each time the process was gone while its direct write was still under way, and that write landed later.
A disk that reorders writes could have put it over a record of the next process. We did not provoke that.

**Cause.** While the file had only a count, an old reading said too little, which was harmless.

**Fix.** A store takes Pebble's lock first, and keeps it. It then waits for a `flock` on `store/synced`, which lasts as long as any write has that file open. On the frozen disk it was held all four times.

**Tests.** `TestAStartThatOverlapsTheLastProcessLosesNoRecord`, `TestAStartReadsTheFrontLogOnlyAfterAllEarlierWritesHaveEnded`.
