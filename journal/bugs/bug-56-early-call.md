# Bug 56: a call ran 1.9 s early with two fast clocks

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation, two clocks of five were 1.9 s fast, and two other voters were silent. A call ran that much before its time.

**Cause.** Clocks within 2 s of each other count as agreeing, and the shelf took the middle one of the three that it heard.

**Fix.** It takes the earliest of those that could be the median of all five. With a minority of wrong clocks, that is no later than a right one.

**Tests.** `TestACallIsNotEarlyThoughTwoClocksAreSlightlyFast`.

**Cost.** While two voters are silent, one slow clock can make calls up to 2 s late.

**Not a bug.** After all clocks were ahead for longer than their error, fresh IDs get 410 for a while. They have the dates of receipts that were dropped, and cannot be told from those.
`TestAfterALongClockFaultFreshIDsAreTooOldOnlyForTheDatesThatWereDropped` demands that it lasts no longer.
