# Bug 1311: a deploy removes a procedure that another module schedules

State: open

Found by: a review of the known limits

**How it shows.** Module `a` has `ctx.later(0, "b.f", …)`. A deploy of `b` without `f` is accepted. Calls of `a` still succeed, and only their follow-ups fail.

**Cause.** The check of [bug 442](bug-442-a-misspelt-follow-up-deploys.md) looks only at the names in the module that is being deployed.

**Options.** A deploy could check the other modules' names too. That would refuse deploys which work today, and still miss a computed name.

**Test.** `TestADeployRemovesNoProcedureThatAnotherModuleSchedules` is expected to fail.
