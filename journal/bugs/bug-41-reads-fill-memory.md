# Bug 41: a token that may only read filled every proxy's memory

State: fixed
Found by: the review at 52a7f88

**How it showed.** Transactions that read unused names had all writes refused after ten seconds, and took proxies to 187% of their share.

**Cause.** An operation gets a stub for each absent name, at any pressure. Only the sweep took stubs away, every 30 s at most and 4,000 a second.

**Fix.** A new stub that carries nothing goes back to its bucket after a second. So their number goes by one second's operations, which the windows bound.

**Tests.** `TestOperationsThatOnlyReadCannotFillMemory`. The audit's `read-flood` is the case on real proxies.

**Cost.** A name that is read while absent and created over a second later makes two trips to its bucket. Not measured.

**What failed.** Returning the stubs of follow-ups' lines too, which are used again, broke `TestWhoHasSeenACallsEffectSeesItsMakers`.
