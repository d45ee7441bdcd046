# Bug 301: a flood from a member's own IPv6 network kept it from linking

State: fixed

Found by: a tester of the fix of [bug 285](bug-285-strangers-keep-far-proxies-apart.md), which caused it

**How it showed.** One stranger in the members' /64 flooded their peer ports. A restarted proxy 300 ms away did not link for as long as that lasted.

**Cause.** The port counted a whole network as one address, so the member shared the flood's fate.

**Fix.** A member's exact address counts by itself.

**Test.** `TestAFloodFromAMembersNetworkDoesNotEvictIt`.

**Cost.** None.
