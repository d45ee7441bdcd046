# An epoch in the operation ID

**The problem.** A recovery loses receipts, so a retry must be refused unless it is known to be new. We judged that by the ID's date, and each fix for clocks that were ahead left a smaller hole and a longer wait
([bug 69](bugs/bug-69-retry-after-a-recovery.md)). Two histories show why. In one, an ID dated T ran under fast clocks, and every trace of it is lost. In the other it is new at T. The requests are the same bytes.
So the ID itself has to say on which side of the recovery it was made.

## Options
- *A header with the epoch, beside the ID.* A client that restarts, or hands its ID to another, would send the current epoch with an old ID. In the ID's text it cannot be parted from the retry.
- *The count of lost shelves as the epoch.* That was the prototype. But `recover-atlas` may forget a loss, and a restored cluster starts again at none. A client would then hold an epoch that the cluster gives to a later loss.
  So the epoch has three parts: the restore's floor, the atlas's generation, and the count of recovered shelves. All three were stored already.
- *Raise it when the shelf is given up,* as the prototype did, so that clients have it by the time the objects are back. That let an ID run twice ([bug 410](bugs/bug-410-an-epoch-began-before-the-fence.md)). It rises when the recovery is published.
- *An epoch of 1 in a new cluster,* to tell a bare ID from an early one. Every ID would then change its shape, for an event that most clusters never have. It is 0 until something happens.
- *Let bare IDs run again after a day,* by refusing any that is dated a day beyond the atlas's known time. That time lags for four times the length of an outage, so a cluster that was off for a week would refuse them for a month.
- *Keep the dates for bare IDs.* All the code and the waits would stay, and so would the hole.

## How far the refusal reaches
Only the first written key has the receipt, so only that key's history counts. It is refused on the keys that were revived, and on new keys of the buckets that were rebuilt, since the lost shelf may have created any of those.

The prototype let that spread. A deleted key's stub goes back to its bucket, which takes over all that the stub shuts out. One shelf's objects are in nearly all buckets, so in time no new key would have taken a bare ID.
Such a stub now stays. That costs about 250 bytes for each recovered key that is deleted, for good.

A backup has no receipts and no marks for single keys. If its cluster had recovered a shelf, the restored one refuses the earlier epochs on all keys. The other choice was to go by dates there, which reopens the bug:
the test `TestAnIDWhoseReceiptARecoveryLostDoesNotRunAgainAfterARestore` then adds twice. A program that sends bare IDs has had to change by then anyhow.

## What it costs
- An ordinary write pays two comparisons, and no byte while the epoch is 0. It no longer checks its date against three sets.
- Recovered keys can be written as soon as they can be read. That was a minute later, or more after wrong clocks: up to 504 s in one seed.
- A cluster at version 1 cannot store an epoch, so this release recovers no shelf there. The way out is to finish the upgrade.
- A cluster that is rolled back to the first release has lost that release's guard for the IDs that ran meanwhile under clocks over a minute ahead, since their dates were not saved.
- While the first release's proxies run beside this one's, a write of theirs whose date needs saving waits for all its shelf's voters. That takes a known time that lags, as after a power cut.
