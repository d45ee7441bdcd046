# Bug 1261: after an unapproved plan, a salvage named none of the keys that it had lost

State: fixed

Found by: a test of the mended recoveries and restores, on real processes

**How it showed.** All voters of a shelf died, and `recover --review` made a plan. A salvage of the other folders then lacked 160 of 200 keys, and named none. Without the plan it lacked 200, and named 171.

**Cause.** A plan has a stub for each name that it has lost. The salvage took that for a copy of a deleted key.

**Fix.** A name whose best copy is an unpublished plan's stub is reported as lost.

**Test.** `TestAStubThatProvesNothingHidesNoLossFromASalvage`.

**Cost.** A key that the plan found absent is named too, if no folder has as late a copy.
