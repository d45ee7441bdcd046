# Bug 278: three silent proxies used up a short timeout

State: fixed

Found by: a tester of the clients, and separately as bug 277

**How it showed.** With a paused region of three first in its URLs, every `fletch get`, `put` and `status` failed after its 10 s. No fourth proxy was asked.

**Cause.** An operation has three places for attempts, and a silent proxy held one for 12 s, or for all of a shorter timeout.

**Fix.** In all three clients, an attempt gives up its place after two fifths of the timeout, which at the clients' default is those 12 s.
It stays open, so a slow answer still counts, and so does the doubt. It keeps its place if its proxy has meanwhile begun to answer any request of the client,
so a busy service sends no more copies to a cluster that is only slow.

A command that has only one attempt, such as `token create`, now goes to the proxy that answered its probe. It went to a silent one, if that was no longer avoided.

**Test.** `TestTenSecondsAreEnoughToGetPastASilentRegion`, and its likes in TypeScript and Python. `TestACommandWithOneAttemptGoesToTheProxyThatAnswered`.
`TestProxiesThatAnswerOthersGetOnlyThreeCopies` and `TestARefusalBehindASilentRegionLeavesAWriteUnknown` guard the limits.

**Cost.** With a timeout of 10 s, a client that hears nothing at all sends up to eight copies, where it sent three. A slow upload looks like that too,
so with such a timeout and over three URLs, [bug 252](bug-252-copies-share-a-slow-link.md) begins at about 3 s of transfer, where it began at about 4 (measured, as [bug 294](bug-294-more-copies-on-a-slow-link.md): puts of 3.2 and 3.5 s now end unknown).
The fix stays, since this bug failed every command and needed only the loss of a region.
A timeout still bounds the search: 10 s reach the eighth URL, and the fifth for an admin's request.

**Not chosen.** To end the oldest attempt would fail every answer that takes over 3 s. To lift the limit would multiply the load on a slow cluster.
