# Bug 1465: members that cannot prove their join stop no copies of their predecessors

State: open

Found by: a review of the fix of [bug 1102](bug-1102-removed-proxies-found-a-second-cluster.md)

**How it shows.** In a unit test. All of a cluster's proxies have left, and are started again on copies. They serve as a second cluster unless a later member proves its join to them.
A member cannot if more than eight sponsors lie between it and the copies, or if one of those joins was at cluster version 1. It takes that of every member that reaches them.

**Cause.** The proof is in the handshake, whose size is bounded because strangers can send one. A join at version 1 was never signed.

**Options.** None has been built.
- A longer proof could follow the handshake. Strangers could then make a proxy read and check more.
- For a join that nobody signed, the copy sees just what a thief with a removed keeper's disk could show it. To stop for one is to let the other stop any cluster.

**Test.** `TestAMemberProvesItsJoinToACopyFromNineSponsorsAgo` is expected to fail.
