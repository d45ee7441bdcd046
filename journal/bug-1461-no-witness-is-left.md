# Bug 1461: restored voters lose a write silently if no witness is left

State: open

Found by: a reading of [the bound on old disks](the-bounds.md)

**How it shows.** Most voters of a shelf are restored from copies. They resume without a confirmed write if every proxy that knew of it is one of these:

1. It was restored too, wiped or removed. A write that is under a few seconds old has one witness outside its shelf. It has none if the cluster has no other proxy, or none had answered for half a second.
2. It joined after the copies, all proxies that knew of that were restored, and it reaches none of them within 5 s of their start. They stop when it does.

**Why no design can tell.** In run A, the power fails everywhere at the moment of the copies. Each case then shows every proxy the same disk and the same messages as A.
In the second that lasts for as long as the newcomer is cut off, so a longer wait only moves the limit. Nothing on the copies names a proxy to wait for.
Whatever resumes in A loses the write. To refuse both would make every power cut need an operator, who could only confirm what she already believes.

**What has been taken out of this bound.** [A voter as the only witness](bug-1460-a-voter-is-its-own-witness.md), [a witness that was down when the copies were made](bug-1462-an-old-atlas-excuses-a-witness.md), and [one that crashes](bug-1190-a-witness-that-crashes-forgets.md).

**Also not covered.** These follow from reading the code, and are no proven bounds.
- A message may be on its way throughout the restore, and then reach a proxy that was excused from the inquiry, or has restarted since.
- A read or a rejection at a voter waits for no second witness. It may show a write that was never confirmed, and is then lost.
- A disk that returns with lost writes after 128 elections can be overwritten, and not set aside. That takes restored voters whose term hardly leapt, or whose logs had older, uncommitted entries in those writes' place.

**Test.** `TestAShelfStopsThoughAllWhoKnewOfAWriteWentBack` is expected to fail.
