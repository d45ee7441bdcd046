# Bug 285: silent strangers at the peer port kept far proxies from linking

State: fixed

Found by: a tester of the fixes of the door

**How it showed.** 700 connections from 2,000 addresses of one IPv6 network were kept open to each peer port. A proxy 230 ms away could not link after a restart, and a new one could not join.

**Cause.** With one connection from each address, the oldest was closed, after about 130 ms. The port also counted by whole IPv6 addresses.

**Fix.** It counts by networks of /64, as the clients' port does. An address at which a member has been dialed, or from which one has come, counts for eight connections fewer.
Any other that has come in a crowd before counts for eight more, while such have most places ([bug 299](bug-299-joiners-behind-one-address.md)).

**What is left.** A proxy that is not yet a member has no such favour, so [bug 191](bug-191-strangers-shut-out-newcomers.md) holds for joins too: a flood from ever new addresses keeps it out, and so may any flood once its first try has failed.

**Tests.** `TestAFloodFromManyAddressesEvictsNeitherAMemberNorANewcomer`, `TestAFloodFromAMembersAddressEvictsNobodyElse`, `TestBothEndsOfALinkKnowAMembersAddress`.

**Cost.** A few MiB for the addresses during a flood, by estimate.
