# Bug 292: a stranded shelf was retired onto proxies without room

State: fixed

Found by: an attempt to break the fix of [bug 255](bug-255-new-controller-ignores-room.md)

**How it showed.** With real processes. A shelf of 470 MB was stranded for longer than `--retire-after`, while the atlas elected a leader. When it came back,
it was emptied onto a proxy with `--memory 512MiB`, which took 639 MiB.

**Cause.** The new controller had never heard the shelf's size, and took it for none. Nor was room checked if none of the shelf's voters was up, if the
successor's voter was down, or for the successor of a recovery.

**Fix.** A shelf that has not told its size gets no successor with a new voter whose memory is limited. If none of its voters is up, all of them are the measure.
A voter that is down counts by its last share. A recovery takes proxies that have room for the lost shelves' last sizes, or for an unknown size those
with as large a share as one of that shelf's voters. If they are not in three regions it takes any, and so never waits.

**Test.** `TestAShelfGetsNoSuccessorThatMayLackRoom`, `TestARecoveryPrefersProxiesWithRoomButWaitsForNone`.

**Cost.** Such a retirement begins only once the shelf's holder reports. It could not have ended sooner. A recovery's successor may begin with three voters, or in another region.

**Not changed.** A shelf of unknown size counts as empty when its voters are judged for other shelves, since repairs must not wait for it. For the same reason,
the successor of a lost shelf of unknown size gets further voters by what it has so far.
