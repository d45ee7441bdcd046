# Bug 59: follow-ups that were stuck held up others

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation, a wave of calls for an overloaded object made a call on a quiet one 45 s late. Thirty-two endpoints that hang made a call 13 s late.

**Cause.** A procedure had one window, wherever its calls went. And calls and messages shared one bound of 2,048 attempts under way.

**Fix.** A call that is due waits only with those that go to the same holder. Messages are bounded by their endpoints' windows alone.
When other calls have used up the common bound, each queue may still have 16 under way, up to 4,096 in all.

**Tests.** `TestCallsForAnOverloadedObjectHoldUpNoCallForAnother`, `TestEndpointsThatHangHoldUpNoCall`.

**Cost.** A shelf may have more attempts under way. A wave still takes its turn among the 5,000 starts a second, also if it is stuck. Not measured. No format changed.
