# Bug 204: follow-ups in cut-off regions ran old code, and sent to an old URL

State: fixed

Found by: a tester of the core

**How it showed.** Three regions, with all voters of their shelves, were cut off from most proxies. An admin then deployed new code and moved an endpoint, and both were confirmed.
Until the cut ended, 163 follow-ups there committed the old code, and 184 messages went to the old URL, which took them.

**Cause.** The [lease on the atlas](bug-150-island-of-two-regions.md) was checked where clients' requests come in, and follow-ups do not pass there.

**Fix.** A shelf starts no follow-up, and no message that has waited for a connection leaves, unless the proxy's lease lasts.

**Tests.** `TestACallWaitsWhileItsProxyMayHaveOldCode`, `TestAMessageWaitsWhileItsProxyMayHaveAnOldURL` and `TestAMessageThatWaitedForAConnectionGoesByNoOldAtlas`.

**Cost.** Follow-ups wait wherever clients are refused: at a proxy that reaches neither the atlas's leader nor most proxies.
