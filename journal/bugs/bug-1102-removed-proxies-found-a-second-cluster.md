# Bug 1102: proxies that have all left found a second cluster on their copies

State: fixed

Found by: a test of the core from outside

**How it showed.** Three real proxies were copied, and replaced by leaves. Started on the copies, they confirmed writes beside their successors, with no alarm. There was no cut, and the successors were in their `--join`.

**Cause.** Restarted proxies wait 5 s for [a newcomer](bug-395-a-witness-that-joined-after-the-copies.md) to dial them, but nobody dials a removed proxy. They looked at their seeds only while they could not catch up, and they caught up with each other.

**Fix.** Each side looks for the other (`transport/earlier.go`).
- Three members visit each address that a removed proxy has vacated, every 2 s. A copy that runs there sees their proof of a join, stops serving, and says `old_disks`. It is sent no atlas, since it may be a thief's.
- A proxy looks at each seed after its start, until one has answered there. A seed with such a proof counts as a newcomer that has dialed, and may tell it that it is removed.

**What is left.** Copies that no later proxy reaches within the wait see just what they would after a power cut, so they resume ([two runs](bug-1190-a-witness-that-crashes-forgets.md)). They stop when they are reached.
A proof goes back eight sponsors, and a proxy that joined at cluster version 1 has none. Such a member does not stop the copies.

**Tests.** `TestRealProxiesThatHaveAllLeftFoundNoSecondClusterOnTheirCopies`, `TestEachVacatedAddressIsVisitedByAFewMembersThatAreUp`.

**Cost.** Three attempts to connect every 2 s to each vacated address, for good, and at most 64 from one member. One handshake with each seed at a start.
