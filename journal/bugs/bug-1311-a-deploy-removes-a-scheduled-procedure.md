# Bug 1311: a deploy removes a procedure that another module schedules

State: fixed

Found by: a review of the known limits

**How it shows.** Module `a` has `ctx.later(0, "b.f", …)`. A deploy of `b` without `f` is accepted. Calls of `a` still succeed, and only their follow-ups fail.

**Cause.** The check of [bug 442](bug-442-a-misspelt-follow-up-deploys.md) looks only at the names in the module that is being deployed.

**Fix.** A deploy is refused if it takes away a procedure that another deployed module names. So is `t.deploy`. A name that was missing already holds up nothing.
A rollback and a removal stay unchecked, since nothing may stand in the way of undoing a bad deploy. As with bug 442, a computed name is not seen, and two deploys at once are each checked without the other.

**Test.** `TestADeployRemovesNoProcedureThatAnotherModuleSchedules`.

**Cost.** The module that schedules a procedure must be changed first. A proxy parses each new module once more.
