# Bug 303: a replacement or a returning home never got its own shelf

State: fixed

Found by: an attempt to break the fix of [bug 287](bug-287-a-newcomer-adopts-without-room.md), which had caused it

**How it showed.** With real processes and equal `--memory`. Two shelves together took 73% of a share. The proxy that replaced the home of one never voted in it, and the cluster never settled. In a region of one proxy, the shelf kept its dead voter.

**Cause.** The layout checked a home for room, but nothing reserved that room. A shelf with a lower ID took it first, for good.

**Fix.** That check is undone: a home that is up always votes in its shelf. Adoption still checks for room.

**Test.** `TestNoOtherShelfTakesTheRoomThatAHomeNeeds`, since [the rules of room were replaced](../room.md).

**Cost.** It opened [bug 305](bug-305-a-home-returns-with-less-memory.md), whose fix leaves out only a home that is smaller than its voters. As before bug 287's fix, a home's own shelf may take it beyond 70% of its share.
