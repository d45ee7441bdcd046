# Bug 301: a flood from a member's own IPv6 network kept it from linking

State: fixed

Found by: a tester of the fix of [bug 285](bug-285-strangers-keep-far-proxies-apart.md), which caused it

**How it showed.** One stranger in the members' /64 flooded their peer ports. A restarted proxy 300 ms away did not link for as long as that lasted.

**Cause.** The port counted a whole network as one address, so the member shared the flood's fate.

**Fix.** Within a network, the exact address that has most loses one. A member's known address counts by itself. That alone did not cure the case, where the member came from another address than it was dialed at.

**Test.** `TestAFloodFromAMembersNetworkDoesNotEvictIt`.

**Cost.** None.
