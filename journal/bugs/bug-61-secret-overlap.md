# Bug 61: a replaced secret stopped signing early after an outage

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation, a cluster was off for two days. A secret that was replaced soon afterwards signed nothing more, where a day is promised.

**Cause.** That day was counted from `Atlas.Past`, which is only a lower bound of the time, and takes four times an outage to catch up. The sender compares with its shelf's time.

**Fix.** It counts from the later of `Past` and the time of the atlas's group. No other deadline is counted from `Past`.

**Tests.** `TestAReplacedSecretSignsForADayAlsoAfterTheClusterWasDown`.

**Cost.** If most of the atlas's clocks are ahead, the old secret signs for that much longer.
