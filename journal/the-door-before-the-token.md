# The door comes before a token's check

**The problem** is [bug 1012](bugs/bug-1012-overload-outlasts-its-cause.md). By profiles, a refusal costs about 39 µs, of which 29 are in the socket's read and write. A signature costs about 220, and the rest of an operation about 170.

Each figure is one run, on a machine whose host took a changing share. The independent client offered 13,000 a second to two cores, which serve about 5,500.
The lab offered 20,000 to three cores, which serve about 10,000.

| Step, each on top of those that were kept | Answers a second in the surge | Afterwards | Kept |
|---|---|---|---|
| none | 654 | no recovery in 24 s | |
| the door first, on connections that have shown a token | 1,620 | normal after 1 s | yes |
| on new connections too, and at most three refusals for each start | 4,056 | 6 s | the first |
| the same, but a least quota of 48 in place of that bound | 3,440 | not normal after 6 s | no |
| a check that the door has paced waits for no throttle; a least quota of 32 | 3,494 | 2 s | the first |
| four refusals earn a start | 3,681 | 5 s | as five |
| the same, in the lab, late in the surge | 2,583; 3,747 | | |
| nothing starts for a client that has hung up | 7,087 | | yes |
| a first request skips the throttle, and waits earn starts too | 5,780; 6,007 | | yes |

The last step emptied the throttle's line, which had held 6,000, but its gain in answers is not shown.

## What lost
- **Bounding refusals by starts** answers most. But a client that is not told its turn sends copies, and so the backlog outlasts the surge.
- **A larger least quota for all** would also lengthen the polls of a proxy that refuses nobody, and give reads as much as writes.
- **A start for four refusals** lets in so many reads that checkouts no longer take half as long as those, in `TestAFullProxySellsFirstAndRefusesBrowsing`.
- **Queueing by the unverified token** lets anybody mint callers, or take another's turn.
- **A second wait, by priority, after the check** wastes the check of whoever is then refused. Not built.
- **The door before the first token over TLS** would waste a handshake, which has passed the door already. Not built.

## The limit
At five times this capacity, refusing everybody at once takes half of the time. So quick refusals and 70% of the capacity cannot both be had at these costs.
