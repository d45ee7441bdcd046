# Bug 252: over a slow link, the copies of a large request kept each other from finishing

State: fixed

Found by: a tester of the clients

**How it showed.** With four URLs behind one link of 30 kB/s, a put or a get of 210 kB never finished, though one attempt alone needs 7 s.

**Cause.** The client took the transfer for silence, and started a copy after 1 s and another after 2 s. Each then had a third of the link, ran out of its 10 s, and was replaced at once.

**An attempt that failed.** Once an attempt had failed after over 5 s, with a body of over 8 KiB or in the middle of its answer, the operation made one attempt at a time.
That caused [bug 263](bug-263-large-put-fails-with-a-silent-region.md), which needs only the loss of a region, and was undone.

**A second attempt that failed,** in the Go client. The same rule, but finding each next proxy with a small hedged read of `/healthz`.
It passed the tests of this bug and of bug 263. But behind five proxies that answer `/healthz` and nothing else, a large put was unknown after 30 s, where now it succeeds.
So it was if only one attempt of the operation went alone.

**The fix of [bug 278](bug-278-three-silent-proxies-use-up-a-short-timeout.md) widened it,** which a tester of that fix found as [bug 294](bug-294-more-copies-on-a-slow-link.md). An upload that is still under way after two fifths of the timeout looks like silence, and earns more copies.
These are runs of `fletch put` with its timeout of 10 s, and nine healthy URLs behind one link of 30 kB/s, four of each:

| Size, and time alone | Before that fix | With it |
|---|---|---|
| 87 kB, 2.9 s | succeeds, 3 copies | succeeds, 6 or 7 copies |
| 96 kB, 3.2 s, and 105 kB, 3.5 s | succeeds, 3 copies | unknown, 9 copies |
| 126 kB, 4.2 s | unknown, 6 copies | unknown, 9 copies |

With three URLs, 105 kB still succeeds.

**A third attempt that failed,** in the Go client. It read from Linux's `TCP_INFO` how many bytes had been acknowledged, and put off a copy while their recent rate would bring the body through in time.
Where the kernel itself made the link slow, that worked: at 30 kB/s a put of 170 kB took 5.7 s, where it was unknown.
But a relay or a balancer before the slow link acknowledges everything at once, and there 105 kB was still unknown. A paused proxy's kernel acknowledges too, so 35 kB behind three of those took 6.9 s in place of 5.2.
It also needs other code for each system, and `fetch` has nothing like it. It was not kept.

**Fix.** A client [asks the proxy how much has arrived](../telling-slow-from-silent.md), counts an answer's bytes itself, and sends no copy while they move fast enough.
Behind a balancer, an upload's progress may be hidden from it.

**Test.** The slow links of `clients/scenarios.json`, in `TestTheGoClientPlaysTheScenarios` and `TestTheOtherClientsPlayTheScenarios`.
