# Bug 191: strangers from many addresses kept new clients out

State: fixed

Found by: a tester of the fixes of the door

**How it showed.** 250 addresses opened 2,000 connections a second to a proxy with `--memory 512MiB`, and sent nothing. Of an honest client's 50 new connections, 6 to 8 were served.

**Cause.** The fix of [bug 24](bug-24-strangers-fill-memory.md) bounds the connections without a token, and spares those under 2 s old so that a rush gets through. A flood with few from each address was spared too, and the places that came free went by lot.

**The first fix.** While over half of those places are taken, an address whose connection ends without a token is a suspect, until it shows one. A suspect's connection gives way to anybody else's, however new it is.
What a connection has sent is not judged, since a first byte or a copied ClientHello costs an attacker nothing. Now 50 of 50 are served, also beside 2,000 addresses.

That left a flood from ever new addresses, which looked like a rush.

**The second fix** is [the lobby](../admitting-a-crowd.md). A connection that sends nothing takes no place, so such a flood shuts out nobody, from however many addresses. One that finds no place waits, and is not closed.

**The bound.** A flood may also send a copied hello from each new address. Until its token is due, such a connection is the same as a shopper's, byte for byte. So any rule gives both the same chance:
the handshakes that the proxy can make and hold, divided by those that are asked for. It can make about 1,100 a second for each core of their share, and hold one for 2 s in each MiB of its memory. Below both rates nobody loses.

The peer port has the same bound. Its 1,024 places are open files that the disk must be sure of. A joiner from an unknown address keeps one until 1,023 others have come, and no rule can promise every stranger more.
Its throttle accepts about 4,200 a second, so that is a quarter of a second at the least. A joiner that needs longer cannot join through that proxy during such a flood. Members' addresses are exempt.

**Tests.** `TestAFloodFromManyAddressesShutsNoNewcomerOut`, `TestAFloodFromEverNewAddressesShutsNoNewcomerOut` and `TestAnAddressIsSuspectFromAWastedConnectionUntilItShowsAToken`.
The bounds are in `TestHellosFromEverNewAddressesHarmNobodyWhileEachCanHaveItsIntroduction` and `TestAFloodFromEverNewAddressesEvictsNoJoinerUntilEveryPlaceHasALaterOne`.

**What failed.** Suspecting only the addresses that had got a place. A flood from 2,000 was learned too slowly, and 13 of 50 were served.
