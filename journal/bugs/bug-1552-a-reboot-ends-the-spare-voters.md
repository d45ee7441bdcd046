# Bug 1552: after a region is lost, one reboot ends every shelf's spare voters

State: fixed

Found by: a test of the fix of [bug 33](bug-33-restart-after-a-lost-region.md) from outside

**How it showed.** Real proxies with `--replicas 3`, 40 MB of data and links of 1 MB/s had lost a region. One survivor was away for 20 s, and another restarted 8 s after its return. Then 14 of 18 objects stayed refused. With `--replicas 5`, none did.

**Cause.** Once the first counted as absent, fewer than four voters were alive, so every shelf went back to three, and erased a live replica. On its return all had to be copied again. The second restart fell into that time.

**Fix.** An absent voter in a live region counts as one of the four, until it is replaced or removed.

**Test.** `TestSpareVotersAfterARegionIsLostOutlastAReboot`.

**Cost.** While it is away, a shelf needs all three of its live voters, as under `--replicas 5`, where it needed two.
