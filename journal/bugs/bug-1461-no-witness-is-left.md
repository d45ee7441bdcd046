# Bug 1461: restored voters lose a write silently if no witness is left

State: fixed, to a bound

Found by: a reading of [the bound on old disks](../the-bounds.md)

**How it shows.** Most voters of a shelf are restored from copies. They resume without a confirmed write, in one of the ways below.

**Fix.** [A proxy knows that its files are copies](../a-copy-knows.md), and voters that are mostly on copies stop. All that follows is about snapshots of whole disks, and is [the bound](../../docs/guarantees.md#old-disks).

## What no design can mend
**All who knew went back too,** or were wiped or removed. A write that is under a few seconds old has one witness outside its shelf. More would only raise the number of disks that it takes.

> A: the power fails everywhere at the moment of the copies. B: a write is confirmed, and all who knew of it are restored.
> Every proxy has the same disk and gets the same messages in both. The cluster must resume by itself in A, so it does in B.

To refuse both would make every power cut need an operator, who could only confirm what she already believes.

**The only witness joined after the copies,** and reaches none of them within 5 s of their start. They stop when it does.
Until then they see run A, and nothing on the copies names a proxy to wait for. So a longer wait only moves the limit.

**No witness answered when the write was confirmed.** The cluster had no other proxy, or none that was asked answered for half a second.

> A: of six proxies, the one that is no voter has died. B: it is only cut off, and the voters are restored before it is back.
> The voters see the same in both. One death must not stop them, so they confirm in A after some wait, and then in B too.

The half second is a choice, but any other wait fails in the same way for a cut that outlasts it. So does a wait until the atlas calls that proxy silent.

## What has been mended
[A voter as the only witness](bug-1460-a-voter-is-its-own-witness.md), [a witness that was down when the copies were made](bug-1462-an-old-atlas-excuses-a-witness.md), [one that crashes](bug-1190-a-witness-that-crashes-forgets.md),
[reads, and witnesses of one region](bug-1680-a-read-at-a-voter-has-no-witness.md), [late messages](bug-1681-a-late-message-finds-no-doubt.md),
[moves](bug-1720-a-move-has-no-witness-of-its-giver.md), [feeds and backups](bug-1860-a-feed-shows-a-write-without-a-witness.md), and [couriers](bug-1861-a-courier-answers-a-silent-proxy.md).

A voter also gave up after four proxies of each region, though it might ask 16. Others now fill those places (`TestAVoterAsksAsManyWitnessesAsItMayThoughTheyShareARegion`).

## What is left
These are no proven bounds.

**A new leader's atlas may lag** behind its predecessor's, and so may not call a receiver silent. Nor does a leader's, if the news comes after it has given the answer to a courier. The answer must then be held up throughout a restore.
We tried to have every sender wait for a witness, whoever the receiver is. Checkouts at full proxies then took 684 to 727 ms, where 605 are allowed. That was not kept.
It is left to try a log entry with the version of the atlas that a leader has reported, for which its successor would wait.

**At most 16 witnesses are asked.** In a larger cluster another might have answered. This was not tried: to ask all would be a thousand messages and syncs for each busy shelf and voter, just when proxies are slow.

**A disk that returns with lost writes after about 128 elections** can be overwritten, and not set aside. In a test of the list of terms, a lost entry was always told apart after 100 elections.
After 127 or more it was not, if the restored voters' term had risen by only one, or if their logs had older entries in that place. We tried to set a log aside whenever the list cannot vouch for it.
That brought back [bug 1520](bug-1520-many-elections-pass-for-a-loss.md): a sound replica reported a loss, and set its log aside with any erased values. A longer list would only move the limit.

**A keeper of a feed has only its own replica's commits witnessed** ([bug 1860](bug-1860-a-feed-shows-a-write-without-a-witness.md)). By the code, it may have later records for a moment after a restart or a repair.

**Test.** `TestAWriteIsLostOnlyWithSnapshotsAndNoWitness` pins the bound, and takes away each of its conditions in turn. `TestRealProxiesThatAreAllOnCopiedFilesStop` has real proxies.
