# Bug 412: a better survivor that returned as `leaving` was ignored

State: fixed

Found by: a tester of the rebuilt recovery, on real processes. It was never released

**How it showed.** After a plan was made, the dead holder was told to leave, and then started. It had the best log, but the plan stayed, and its publication erased that log. The same happened to a survivor that was running on an old disk, and was then given its newer one.

**Cause.** A plan was replaced when a voter came up, and one that is leaving never counts as up. The other had been up all along.

**Fix.** A plan is replaced whenever any awaited voter reports a better log than the one that it was made from.

**Test.** `TestABetterSurvivorThatIsLeavingReplacesAPlan`.

**Cost.** None.
