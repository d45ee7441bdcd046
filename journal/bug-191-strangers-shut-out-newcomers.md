# Bug 191: strangers from many addresses kept new clients out

Known issue: A flood of TLS connections from more than about 16,000 addresses (in IPv6, networks of /64) gets most new connections at that proxy closed, the operator's too. One from fewer does so only for its first seconds. Connections that have shown a token are not affected. At the peer port, a flood from hundreds of addresses can keep a distant new proxy from joining while it lasts.

State: open

Found by: a tester of the fixes of the door

**How it showed.** 250 addresses opened 2,000 connections a second to a proxy with `--memory 512MiB`, and sent nothing. Of an honest client's 50 new connections, 6 to 8 were served.

**Cause.** The fix of [bug 24](bug-24-strangers-fill-memory.md) bounds the connections without a token, and spares those under 2 s old so that a rush gets through. A flood with few from each address was spared too, and the places that came free went by lot.

**Fix.** While over half of those places are taken, an address whose connection ends without a token is a suspect, until it shows one. A suspect's connection gives way to anybody else's, however new it is.
What a connection has sent is not judged, since a first byte or a copied ClientHello costs an attacker nothing. Now 50 of 50 are served, also beside 2,000 addresses.

**What is left.** A proxy learns a flood's addresses only as they come, which takes 2 s more than one round of them, and it remembers 16,384 to 32,768. A flood from ever new addresses looks like a rush.
A client that was closed meanwhile is a suspect itself, and draws lots with the flood until it gets in once. So does one that shares an address with the flood.

**Tests.** `TestAFloodFromManyAddressesShutsNoNewcomerOut`, `TestAnAddressIsSuspectFromAWastedConnectionUntilItShowsAToken`. `TestAFloodFromEverNewAddressesShutsNoNewcomerOut` is expected to fail, and so is `TestAFloodFromEverNewAddressesEvictsNoJoiner`, for what [bug 285](bug-285-strangers-keep-far-proxies-apart.md) left at the peer port.

**Cost.** A few MiB for the addresses, by estimate. In an honest rush, those who try again yield to those who come for the first time. Not measured.

**What failed.** Suspecting only the addresses that had got a place. A flood from 2,000 was learned too slowly, and 13 of 50 were served.
