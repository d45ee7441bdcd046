# Bug 1861: a courier with an old atlas answers a silent proxy without a witness

State: fixed

Found by: a reading of [the bound on old disks](bug-1461-no-witness-is-left.md)

**How it showed.** In the simulator, with the atlas's changes kept from a shelf's followers. An answer left for a proxy that inquiries excuse, while only voters knew of its commit. That is [bug 1681](bug-1681-a-late-message-finds-no-doubt.md) again.

**Cause.** The courier judged by its own atlas whether the receiver counts as silent. Inquiries go by the atlas of the shelf's leader.

**Fix.** From cluster version 3, a leader uses no courier toward a proxy that it knows to count as silent.

**Test.** `TestACourierWithAnOldAtlasAnswersNoSilentProxyWithoutAWitness`.

**Cost.** Such a proxy's distant writes take up to one regional round trip longer, until the atlas notes that it is back.
