# Bug 1026: after a low disk, a feed hid its gap

State: fixed

Found by: a test of disks from outside

**How it showed.** All disks were low for 5 s. A read from before that had no gap, and `revert` restored a bad value.

**Cause.** The guess of [bug 1002](bug-1002-raised-keep-hid-a-gap.md) knew nothing of the disk's reserve.

**Fix.** Every drop moves the stream's horizon, whatever its reason. By the fix of [bug 1025](bug-1025-low-disks-emptied-a-feed.md), these changes are no longer dropped at all.

**Test.** Those of the two bugs.
