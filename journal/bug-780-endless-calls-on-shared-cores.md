# Bug 780: endless calls slow others where proxies share a few cores

State: open

Found by: `fletch-lab attack spin-everywhere`

**How it showed.** Fifteen proxies shared five cores of a busy machine. In ten runs the attack added 48 to 771 ms to the neighbour's remote p99, and in seven it added over the 100 allowed.
The first release added 45 to 54 ms in three runs there. On eight quiet cores, 4e26e8ba added 21. No operation failed, and there was no election.

**Cause.** Not known. Costly calls get a quarter of each proxy's time, which is three quarters of those cores. Two of the runs that failed had no gap between rounds and no spacing of packets, so it is not those.
Other programs used the same cores at times, and may be the whole cause.

`TestEndlessCallsAtEveryProxyLeaveTimeForOthers` plays the attack, and may fail.

On the same cores, `crowd-small-args` missed the limit by 9 ms in two runs of three. On eight quiet ones it added 38 ms.
