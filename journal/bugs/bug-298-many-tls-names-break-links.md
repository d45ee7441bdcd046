# Bug 298: with many `--tls-name`, a rotation broke the links between proxies

State: fixed

Found by: a tester of the fix of [bug 288](bug-288-certificates-fill-memory.md), which caused it

**How it showed.** Five proxies had 35 more hosts each. After `fletch authority rotate` they could no longer link, and writes got 503 everywhere.

**Cause.** The limit of 4 KiB on a handshake's certificates counted their hosts, which a rotation doubles.

**Fix.** Hosts do not count. A proxy does not start with over 6 KiB of them, which could pass the older limit of 20 KiB on all that a stranger sends.

**Test.** `TestAChainMayHaveManyHosts`, `TestAChainMayHaveManyAddresses` and `TestServeRefusesMoreHostsThanAHandshakeHasRoomFor`.

**Cost.** About 150 hosts at most.
