# Bug 255: a new leader of the atlas gave replicas to proxies that had no room

State: fixed

Found by: the story for [bug 251](bug-251-leave-waits-for-room-in-silence.md)

**How it showed.** In a story. The atlas's leader left, and its replica of a shelf went to a proxy whose share was smaller than that replica. Any other voter's leave waited for room.

**Cause.** A controller learns shares and sizes from reports, and a new one planned before they had come. An unknown share counts as no limit, and an unknown size as none.

**Fix.** A new controller chooses no voters or successors for shelves until every proxy that is up or leaving has reported, or for 3 s. By then a silent one is down.

**Test.** `TestANewLeaderOfTheAtlasOverfillsNoProxy`.

**Cost.** Such changes begin up to 3 s later after the atlas has elected a leader.

**Not changed.** A shelf that has no holder for those 3 s is planned without its size, until it has one or is stranded. [Bug 292](bug-292-a-successor-without-room.md) ended that for successors.
