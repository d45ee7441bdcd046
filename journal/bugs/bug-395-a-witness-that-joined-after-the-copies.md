# Bug 395: restored proxies never hear a witness that joined after their copies

State: fixed

Found by: an attempt to break [the witnesses](../witnesses.md), on real proxies

**How it showed.** Three proxies were copied, six more joined, and a key was written. The three were restored. Within 1.5 s they served the old value, while the six served the new one under the same identity.

**Cause.** An inquiry asks the proxies of its own atlas. The six kept dialing, but links listen only to keys that the atlas pins.

**Fix.** The member that admits a proxy signs its key, and the newcomer's own certificate carries up to eight such signatures, back towards the founder. Some link of that was made by a member of any older atlas.
- A proxy that has heard no atlas leader since its start lets unsure votes count only after 5 s. It takes the atlas of a newcomer with such a proof, if no member brings one within a second. The usual inquiry, status and ways out then apply.
- One that has heard a leader takes no such atlas. If its leader vouches for an atlas without the newcomer after that was heard, it serves no more, and says `old_disks`.

**Options that lost.**
- *The authority's certificate as the proof.* It needs no new field. But a removed keeper's disk can certify any key, and could then stop a healthy cluster by dialing it, or hand its own atlas to a proxy that restarts. And a rotation since the copy would hide a true witness.
- *Only stop, and never take the atlas.* That needs its own way out, and throws away the six's replicas, which can often cure the shelves.
- *Take the atlas at any time.* After the old disks have resumed, that makes the newcomer a member of a cluster that goes on serving old values.
- *Exit.* A supervisor would restart the proxy, and nobody could ask it why.

**Tests.** `TestRestoredProxiesHearAWitnessThatJoinedAfterTheirCopies`, `TestANewcomerStopsNobodyWhoseAtlasMerelyLags`, `TestOnlyAMembersSignatureProvesAJoin`, and on real processes `TestRealRestoredProxiesHearAWitnessThatJoinedAfterTheirCopies` and `TestRealRestoredProxiesStopWhenSuchAWitnessComesLate`.
The simulator has no keys, so it takes the proof as given, and only that story waits the 5 s.

**Cost.** After a power cut everywhere, service resumes 5 s later. A restart under a live atlas waits for nothing new. Each proxy's record grows by about 75 bytes, and a handshake by 175 for each sponsor.
A thief with a removed proxy's disk can hand an atlas to a proxy whose disk is from before the stolen one joined, if that hears no member for a second after she dials. Before, she also needed a member's address.

**What is left.** A newcomer dials only those that it takes for members, so it does not reach copies of proxies that it has all removed. A late witness stops each proxy as it dials it, one of a region after another.
A join whose sponsor had yet to hear of a recovery of the atlas has no valid signature.
