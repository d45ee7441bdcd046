# Bug 1461: restored voters lose a write silently if no witness is left

State: open

Found by: a reading of [the bound on old disks](the-bounds.md)

**How it shows.** Most voters of a shelf are restored from copies. They resume without a confirmed write, in one of the ways below.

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
[reads, and witnesses of one region](bug-1680-a-read-at-a-voter-has-no-witness.md), and [late messages](bug-1681-a-late-message-finds-no-doubt.md).

## What is left to try
These follow from reading the code, and are no proven bounds.
- A change feed or a backup waits for no second witness. It may show a write that was never confirmed, and is then lost.
- A sender goes by its own atlas to tell whether a proxy counts as silent. That of a courier or a new leader may lag.
- At most 16 witnesses are asked, and four of a region. Another might have answered.
- A disk that returns with lost writes after 128 elections can be overwritten, and not set aside. That takes restored voters whose term hardly leapt, or whose logs had older, uncommitted entries in those writes' place.

**Test.** `TestAShelfStopsThoughAllWhoKnewOfAWriteWentBack` is expected to fail.
