# Bug 1305: restarted voters wait for an unrelated proxy that has died

State: open

Found by: a review of the known limits

**How it shows.** Three of a shelf's voters restart together, just as a proxy that is no voter dies. All five then run on their own disks, and the shelf is still refused a minute later. Without that death it serves.

**Cause.** Most voters are unsure, so they ask every proxy that was running, since any may be [the only witness](witnesses.md) of a later write. The dead one never answers. The simulator's operator confirms the disks, which hides the wait from its seeds.

**Options.** A limit on the wait would lose a write whose only witness is cut off.

**Test.** `TestThreeRestartedVotersGoOnThoughAnUnrelatedProxyDies` is expected to fail.
