# Bug 1305: restarted voters wait for an unrelated proxy that has died

State: open

**For users.** A shelf stays refused if three of its voters restart together just as any other proxy dies. Start that one, or run `fletch confirm-disk --all`.

Found by: a review of the known limits

**How it shows.** Three of a shelf's voters restart together, just as a proxy that is no voter dies. All five then run on their own disks, and the shelf is still refused a minute later. Without that death it serves.

**Cause.** Most voters are unsure, so they ask every proxy that was running, since any may be [the only witness](../witnesses.md) of a later write. The dead one never answers. The simulator's operator confirms the disks, which hides the wait from its seeds.

**Why it stays.** Two runs look the same to all that run. In A, three voters restart, and another proxy dies. In B, those three alone have a write, which that proxy has just confirmed. They are restored, and it is cut off.
Whatever serves in A loses the write in B, and `TestRestoredVotersWaitForASilentProxyThatMayKnowBetter` forbids that. So Fletch waits for every witness that it can name, and [resumes only where it can name none](bug-1461-no-witness-is-left.md).

**An option that lost.** If every write had two witnesses outside its shelf, an inquiry could do without any one. But writes would then have to stop whenever two are out of reach, and two deaths would bring this wait back.

**What helps.** The wait now takes [one command](../one-confirmation.md), however many proxies there are.

**Test.** `TestThreeRestartedVotersGoOnThoughAnUnrelatedProxyDies` is expected to fail.
