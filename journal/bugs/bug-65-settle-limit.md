# Bug 65: a seed failed by a fault of the check

State: fixed

Found by: the review at 52a7f88

**How it showed.** `fletch-lab sim --seed 1052590720354 --regions 3 --proxies 1` ended with "not settled after 1m30s". CI draws fresh seeds, so it could fail by chance.

**Cause.** The fault `late-copies` delivered a dead proxy's reports 21 and 33 s after "faults stop". Each made it seem alive, and began the minute of `--retire-after` again.
The cluster settled a second after the limit.

**Fix.** The same 90 s count from the last such report of a proxy that is down, and has not exited as removed. No other run gets more time.

**Tests.** `TestTheTimeToSettleCountsFromADeadProxysLastLateReport`. The seed passes, though other changes have since altered its course.

**Cost.** None in the product.
