# Bug 2000: a newer disk can still bring a second copy of an object, where no voter has waited for it

State: fixed

Found by: a test of the fix of [bug 1801](bug-1801-a-newer-disk-brings-a-second-copy.md), whose journal lists these cases

**How it showed.** Most proxies are restored from copies that were made before an object moved. The status says `old_disks` of the taker, and a newer disk is put back, as it advises.
- At cluster version 2. Six real proxies were upgraded from 4fe11fcb, and not raised. With all newer disks back, four read the old value and two the new. Both copies took writes, and the status exited with 0. At version 3 the same steps leave one copy.
- At version 3, in the simulator. Only a follower of the taker gets its newer disk, and the giver's voters then restart on their copies. They serve the old value, though the taker has the new one.

By the code, the same follows if an operator confirms disks that are copies, or if most of the taker's voters are silent and excused. Those two were not played.

**Cause.** That of bug 1801. Its fix needs fields of format 3, and a voter compares lanes only with a shelf that it has seen on old disks since its own start.

**Fix.** From version 4 the follower's log has [the giver's mark](../logged-marks.md), and refutes the giver's voters whenever they ask. Below it [a restored disk counts as a copy](../a-copy-knows.md).

**What lost.** To compare lanes with every leader. That would run after each power cut, and a comparison that errs stops a sound shelf, as in [bug 1960](bug-1960-a-sound-shelf-passes-for-old-disks.md). It would also miss a taker that gets its leader after the giver.

**Tests.** `TestANewerDiskLeavesOneCopyWhereNoVoterHasWaitedForIt` and `TestANewerDiskThatReturnsBetweenTwoElectionsLeavesOneCopy`.
