# Bug 294: with a short timeout, a slow upload earns copies that keep it from finishing

State: fixed

Found by: a tester of the fix of [bug 278](bug-278-three-silent-proxies-use-up-a-short-timeout.md), which caused it

**How it showed.** With nine healthy URLs behind one link of 30 kB/s, `fletch put` of 96 or 105 kB ended unknown, after nine copies. Before that fix it succeeded, with three.
[Bug 252](bug-252-copies-share-a-slow-link.md), which this widens, has the table.

**Cause.** An upload that is still under way after two fifths of the timeout looks like silence, and gives up its place to another copy.

**An attempt that failed,** in the Go client. An attempt with a body of over 8 KiB kept its place. That passed the test of this bug.
But a put of 105 kB behind three silent proxies was then unknown after its 10 s, which is bug 278 again.

**A second attempt that failed,** in the Go client. Beside a body of over 8 KiB it asked the same proxy for `/readyz`, after a fifth of the timeout. If that said 200, the upload kept its place.
That cured the case above. But a slow path to the nearest proxies alone looks just like a slow link to all, and there only more copies help.
A variant kept the place for four fifths of the timeout at most. These are runs of `fletch put` of 105 kB, with nine real proxies behind a relay:

| The slow link | Now | With `/readyz` | The variant |
|---|---|---|---|
| 30 kB/s, to all nine | unknown | 8.5 s | 8.0 s |
| 3 kB/s, to the first three alone | 4.2 s | 9.8 s | 8.2 s |
| 3 kB/s, to the first six alone | 8.2 s | unknown | unknown |

So it trades this bug for one that takes every large body, not a narrow range of sizes.

**A third attempt that failed,** in the Go client, went by the bytes that TCP has had acknowledged. Behind the relay the put was still unknown. [Bug 252](bug-252-copies-share-a-slow-link.md) describes it.

**Not chosen.** To keep the place only if some of the body has been taken. The kernel takes it for a silent proxy too: on loopback, a socket that nobody read took all 105 kB at once. And `fetch` reports no progress.

**Why the fix of bug 278 stays.** That bug failed every command, of any size, and needed only the loss of a region. This one needs a slow link and a body in a narrow range of sizes.

**Fix.** That of bug 252: the client [asks the proxy](../telling-slow-from-silent.md). The three cases of the table now take 3.8, 2.5 and 5.5 s in the Go client.

**Test.** They are in `clients/scenarios.json`.
