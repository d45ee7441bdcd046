# Bug 213: proxies that had not caught up pinged all others five times a second

State: fixed
Found by: the simulator's seeds of 400 and 1,000 proxies, which had become slow

**How it showed.** `fletch-lab sim --seed 74424 --faults blackout` has 400 proxies. It took 2.1 million messages and 83 s of a processor, where 52a7f88 took 1.6 million and 52 s.
Seed 395099796252, with 1,000, all but stood still at its first large fault.

**Cause.** Since [bug 150](bug-150-island-of-two-regions.md), a proxy asked everybody at its start, and every 200 ms until it had caught up. When all do so at once, the pings are the square of their number.
Each pong was then followed by several passes over a map of all proxies.

**Fix.** It asks the atlas's voters every 200 ms, and everybody only after a pause of 2.5 ms for each proxy of the cluster, and of 1 s at most. So up to 80 proxies nothing has changed,
and in a large cluster whose atlas has a leader, a start asks few others. The answers are kept in a slice, and a pong takes one pass. What counts as an answer is the same.
Seed 74424 now takes 1.4 million messages and 57 s.

**Test.** `TestAProxyOfALargeClusterAsksEverybodyOnlyOnceASecond`.

**Cost.** While no leader of the atlas answers, a proxy of a cluster of 400 catches up as much as 0.8 s later. Each proxy then still pings all others about once a second, as the lease needs.

**Large seeds stay slow.** Seed 43136, a usual one of 1,000 proxies, passes in 6 minutes of a processor and 4.4 GB. Seed 395099796252 had not finished after 11 minutes, of which catching up took 5%.
At 52a7f88 it had not finished after 8. One seed in 10,000 draws 1,000 proxies.
Run to its end at d8174ed, that seed passed after 39 minutes, so such a seed can make CI run out of time. To leave them out of `make sim` was judged less strict, and undone.
