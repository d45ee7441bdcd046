# Bug 48: copies of costly calls kept a backlog alive for good

State: fixed

Found by: the review at 52a7f88

**How it showed.** Clients asked for half of the costly calls that a holder allows, and for three seconds for too many. A minute later each call still waited over 10 s, where it had taken 45 ms.

**Cause.** After a second of silence a client sends a copy to another proxy. Each copy was charged a turn, though it only found the receipt. Three copies of 60 calls a second need 180 turns, of 125.

**Fix.** The copies of a write share one turn. One that finds no receipt, and runs after all, is charged in full afterwards.
A call that only reads has no receipt, so it is refused once its account's queue is 0.7 s old, which is before clients send copies.

**Tests.** `TestCopiesOfCostlyCallsDoNotKeepABacklogAlive`, `TestCopiesOfCostlyCallsThatOnlyReadDoNotKeepABacklogAlive`, `TestCopiesThatRunAfterAllAreCharged`; on real processes, `TestCostlyCallsAreServedAgainAfterARush`.

**Cost.** In a rush, costly calls that only read get 429 where they used to wait. No format changed.

**What failed.** A first version let every later copy run unpaid. A caller whose writes leave no receipt could then have used any amount of time.
