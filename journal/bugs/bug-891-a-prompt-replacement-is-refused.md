# Bug 891: a replacement that joined at once was refused some of what its predecessor had

State: fixed

Found by: a tester, who played [bug 310](bug-310-a-replacement-is-refused-what-its-predecessor-had.md) on real processes

**How it showed.** A region's only proxy used 72% of its share. It was killed, and another joined in the same second. After 70 s, one shelf still kept its dead voter for lack of room.

**Cause.** A newcomer was allowed as much as a proxy that was not up, and only while it was empty itself. A dead proxy counts as up for 3 s, and by then the newcomer had a shelf.

**Failed attempt.** Measuring the dead proxy once it is down. The story still failed: a proxy that is missed loses votes to its neighbours before that.

**Fix.** While a newcomer is empty, the controller notes how full its neighbours are. If one that was silent then goes down within 6 s, the newcomer may become that full.

**Test.** `TestAReplacementMayJoinBeforeItsPredecessorIsMissed`.

**Left.** A proxy that got its shelf while the other still reported counts as a survivor, as [bug 35](bug-35-last-proxies-get-everything.md) demands.
