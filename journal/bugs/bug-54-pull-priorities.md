# Bug 54: under `pull`, high priority failed as often as low

State: fixed

Found by: the review at 52a7f88

**How it showed.** Forty simulated proxies wrote one object. Of 5,000 writes each, 1,930 of high priority failed, and 1,981 of low. Real processes showed the same.

**Cause.** Priorities act through windows, whose one signal is the wait in a holder's queue. Under `pull` the wait is for an object's lap, and is the same for all.

**Fix.** Most of those failures were [bug 49](bug-49-pull-starves.md), and none is left in that test. A lap still grows with the work at its stops.
So once an operation has waited over 0.85 s, its proxy lets only 128 of each lower priority wait for the same object, for the next 3 s (`origin/crowds.go`).
In a rush of 3,000 clients on nine real proxies, both priorities had waited 1.2 s. Now high waits 0.5 s and is never refused, while low waits 1.0 s and is refused half of the time. That is one run each.

**Tests.** `TestUnderPullHighPriorityFailsLessThanLow`, `TestUnderPullLowPriorityYieldsAnObjectForWhichHighIsLate`; on real processes, the scenarios `ping-pong-pull` and `rush-pull` of `make promises`.

**Cost.** That rush served a sixth fewer calls in all. Where a lap is long only for its distance, low priority is limited to no purpose: on 18 proxies a fifth of its first attempts were refused, and all were served later.
Within one priority, those 128 places go by arrival, and not by callers' shares. No format changed.
