# Bug 1465: members that cannot prove their join stop no copies of their predecessors

State: fixed

Found by: a review of the fix of [bug 1102](bug-1102-removed-proxies-found-a-second-cluster.md)

**How it showed.** Three real proxies were copied. Eleven joined, each through the one before, and all but the last three left. Started on their copies, the first three served an old value as a second cluster.

**Cause.** A member proves its join by its sponsors' signatures. Those were only in the handshake, which has room for eight, because strangers can send one.

**Fix.** A certificate now says if its lineage goes on. A proxy that knows none of the eight keys asks for all, after the handshake (`pki/lineage.go`).
They come oldest first, and each is checked before the next is read. So a stranger still costs one verification, and nothing of hers is kept.
Earlier releases ignore the note in the certificate, and are never asked. So the copy and a member must both run a release with this fix.

**An option that lost.** To show another eight steps in each handshake. Visits are 2 s apart, so a long lineage would outlast the copies' wait of 5 s.

**Joins at version 1.** Nobody signed those. But a lineage need only lead to a key that the copy has, and a copy from version 2 has the keys of all who joined at version 1.
So this matters only for copies from version 1, which have no guard against a second cluster at all. That is [bug 1192](bug-1192-no-witnesses-at-version-1.md). For a join that the first release admitted, no design can help:

> A: the caller is a member that joined after the copy. B: the disk is current, and the caller is a thief with a removed keeper's disk.
> Each has a certificate from the authority, and nothing else. To stop in A is to let her stop any cluster in B.

**Tests.** `TestACopyMeetsAMemberFromManySponsorsLater`, `TestAMemberProvesItsJoinToACopyFromNineSponsorsAgo`, `TestAFalseLineageIsNotReadToItsEnd`.

**Cost.** One more round trip for such a meeting, and about 170 bytes for each step. A reader keeps at most 65,536 steps.
