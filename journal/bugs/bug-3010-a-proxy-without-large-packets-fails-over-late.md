# Bug 3010: a proxy that loses all its large packets fails over late

State: open

**For users.** If only the large packets of one proxy vanish, operations on its objects can wait 2 to 3 s, where a clean cut costs 1 s. The status names the proxy. Mend its MTU.

Found by: `make stress`, which allows 2 s

**How it shows.** On busy machines that case has waited 1.3 to 3.2 s, and 2.1 s with 86c36ac3. No answer was wrong.

**Cause.** Each link fails only at its own first large packet, and small heartbeats keep the leader in office until then. In one run's logs:

| Seconds after the fault | |
|---|---|
| 0 | The link to its neighbour stalls |
| about 0.5 to 1 | The links to four other proxies stall. By the code, that is when the search for a detour pads them |
| 2.0 | Another replica has waited out the election's timeout, and leads |
| 2.2 | The operation is answered |

**What a fix needs.** A proxy could pad all its links as soon as one stalls. But any death would then cost each of its peers 9 kB on every link, every 3 s. That has not been tried. [Detours](../detours.md#a-proxy-that-loses-all-its-large-packets) has the earlier steps.

**Test.** The case "large packets of one proxy" of `TestABadNetworkCostsTwoSecondsAtMost` may fail, but only by a wait of under 4 s.
