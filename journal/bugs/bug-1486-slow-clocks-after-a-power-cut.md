# Bug 1486: slow clocks dated a change too early

State: fixed

Found by: a review of the fix of [bug 1406](bug-1406-slow-clocks-after-a-stop.md). The simulator showed it

**How it showed.** Most clocks were slow. A start from a time, and so `revert --since`, missed a change that was made after that time, with no gap.
`revert --since 2h` also counted by the operator's clock, so a fast laptop missed changes though the cluster's clocks were right.

**Cause.** Under slow clocks the date is the latest time that has surely come, and that lacks the time for which the machines were off.
We had played an outage of 120 s with clocks 30 s slow beside one of 90 s with right clocks, found that nothing within the cluster told them apart, and called it a bound. That overlooked the asker's clock.

**Fix.** Either the clocks are still slow when somebody asks, or they have been corrected since.

| Case | What happens |
|---|---|
| Still slow, or the consumer's clock is fast | Each attempt has the consumer's clock. The start is the earlier of the time's two readings |
| Corrected | Each proxy compares the cluster's dates with its monotonic clock, and reports a step. The atlas keeps its date, and earlier starts get a gap (`controller/steps.go`). The file `time` carries that comparison over a stop within one boot |
| `--since 2h` | It counts from the cluster's time, so the operator's clock has no part |
| `revert` with a date, while the clocks differ | It refuses, since too early is as wrong as too late |

Two earlier fixes stay. A proxy counts on while the atlas's time stands still (`Env.Adopt`). And an atlas that resumes over 10 s behind its own `Past` opens a span in `Untimed`.

**What lost.**
- Shifting every time by the difference of the clocks. A date that is copied from `fletch history` is by the cluster's clock already, and a slow laptop would then have moved it past its change.
- The clock in the request's body. A retry sends the same body, and an old reading errs toward a late start. Earlier releases would also have refused the member.
- Letting the atlas's leader alone watch for steps. To it, its own freeze looks the same, and a new leader may have started after the step. So a step counts unless more proxies have run through it without seeing it.
- A span in `Untimed` for a step. A jump eight days ahead would have refused all starts for eight days, and `TestWrongClocksEndNoRecord` demands no gap once a jump is undone. A list of steps can take one back.

**Cost.** A freeze of all machines, as when a laptop with `fletch dev` sleeps, looks like a step, so earlier starts get a needless gap. A proxy that has seen a step answers starts from a time with 503 for 5 s.
If the clocks are still slow, a time like `2h` that reaches back beyond the outage covers as much more as they are slow.

**What no design can mend** is in [the guarantees](../../docs/guarantees.md#starts-from-a-time), and [the-bounds](../the-bounds.md#starts-from-a-time) has its two runs. A gap in one would be a gap after every power cut.

A separate check repaired clocks that were 9 s slow in four equal steps, on real proxies. A start from before that missed a change, with no gap.
Each step was within what right clocks may show. Adding them up would catch only quick ones, since monotonic clocks may drift by 3 s in 30. So the bound names them.
The quick ones were no true bound, so a proxy now adds them up (`walltime/steps.go`). It compares the cluster's time with the lowest that it has seen, and lets that rise by a tenth of the time that passes.
`TestSmallStepsThatRepairSlowClocksAreAddedUp` repairs 30 s in steps of 0.5 and 2.5 s, and `TestClocksThatSwayAreNoStepOfTheClustersTime` shows that errors which come and go add up to nothing.
A second reader found that the first version kept a lowest time that was too slow to date anything, and so missed a later step of 9 s. `TestTheLastStepOfARepairInTwoGetsAGap` has that case. A restart still forgets a sum of under 3 s.

**Test.** `TestSlowClocksAfterAPowerCutHideNoChangeFromAConsumerWithARightOne`, `TestAStartFromBeforeTheRepairOfSlowClocksGetsAGap` and `TestAFrozenProxyIsNoStepOfTheClustersTime`.
On real processes, `TestAStartFromATimeMissesNothingThatSlowClocksHaveDated` and `TestARevertGoesByTheClustersClock`. `TestSlowClocksThatAreRepairedWhileAllMachinesAreOffLookLikeRightOnes` pins the bound.
