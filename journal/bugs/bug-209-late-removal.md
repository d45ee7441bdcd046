# Bug 209: a removal that was held up put out a later proxy of the name

State: fixed

Found by: a tester of the operators' tools

**How it showed.** `remove --force tokyo-3` was held up on its way, and ended as unknown. The operator ran it again and joined a new tokyo-3. Then the first request arrived, and the new proxy exited for good.
So would `leave` and `drain` do, and a late `recover` or `recover-atlas` could give up voters in a later outage.

**Cause.** A command counted as asked for when a proxy had read it, as joins did in [bug 139](bug-139-late-join.md).

**Fix.** The Go client, and so the commands, first read the atlas's version and send it as `since`. The atlas's leader then spares every proxy that has joined since.
The proxy refuses `recover` if the stranded shelf's record has changed since, and `recover-atlas` if the atlas has. Those two go by that proxy's own atlas.

**Tests.** `TestALateRequestSparesALaterProxyOfTheName`, `TestALateRecoverySparesALaterOutage`.

**Cost.** One more request, which the proxy answers by itself. A request over plain HTTP that leaves `since` out still works, and counts from its arrival.

**Not changed.** A deploy that has ended as unknown may still take effect after a later deploy or rollback. It does once what was asked for, as does a write whose outcome is unknown.
A second run of the command is another command. Only a repeat with the same ID settles the first.
