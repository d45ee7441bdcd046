# Bug 780: endless calls slow others where proxies share a few cores

State: open

**For users.** Where many proxies share a few cores, endless procedure calls at all of them can add over 100 ms to the slowest operations of others. Give each proxy cores of its own.

Found by: `fletch-lab attack spin-everywhere`

**How it showed.** Fifteen proxies shared five cores of a busy machine. In ten runs the attack added 48 to 771 ms to the neighbour's remote p99, and in seven it added over the 100 allowed.
The first release added 45 to 54 ms in three runs there. On eight quiet cores, 4e26e8ba added 21. No operation failed, and there was no election.

**Cause.** The quarter that costly calls get was counted in processor time. But a call keeps the proxy's one thread while that waits for a processor too.
We timed each call both ways, with nine proxies on three cores of a very busy machine. A call of 13 ms lasted 28 to 48, and the delay followed the part of the thread's time that calls then had.

| What is charged | Calls' part of the thread's time | Added to the remote p99, ms |
|---|---|---|
| Processor time, as before | 32, 43, 57, 64% | 125, 387, 658, 675 |
| **The quarter also counts the waits of calls of over 2 ms** | 30% in the first run; not kept for the others | 101, 64, 62 |
| So does the account's own wait, which grows with the square | not kept | 88, 46, 33 |

**What is mended.** The second row is built (`TestTheQuarterIncludesWaitsForAProcessor`). The third lost: it let under half as many costly calls through, and honest ones would pay the same on any busy host.

**What is left.** One call still keeps the thread until it ends, however long it waits for a processor. So where cores are short enough, the limit is still missed.

`TestEndlessCallsAtEveryProxyLeaveTimeForOthers` plays the attack, and may fail.

On the same cores, `crowd-small-args` missed the limit by 9 ms in two runs of three. On eight quiet ones it added 38 ms.
