# Bug 139: a crashed joiner's late request put out its successor

State: fixed

Found by: a tester of the operators' tools

**How it showed.** A proxy sent its request to join, and crashed. Another joined under its name, with a new disk. Then the first request arrived, and the dead joiner replaced the live proxy.

**Cause.** A command spares proxies that have joined since it was asked for. A join counted as asked for when the seed had read it, so only delays after that were covered.

**Fix.** It counts from the seed's atlas before the handshake, which the joiner was alive to hear (`pki.ServeJoin`).

**Tests.** `TestALateJoinOfACrashedProxySparesItsSuccessor`, on real processes, and `TestAJoinThatReachesItsSeedLateSparesANewProxyOfTheSameName`.

**Cost.** None in speed or format. A live joiner that is turned down for this asks again.
