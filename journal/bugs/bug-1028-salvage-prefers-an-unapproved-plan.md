# Bug 1028: a salvage preferred an unapproved plan to newer disks

State: fixed

Found by: a test of the tools for disasters, on real processes

**How it showed.** `recover --review` made a plan from a voter that was behind. Nobody approved it. A salvage of all folders had the plan's old values for all 40 objects, and ended with 0.

**Cause.** A salvage keeps the copy with most moves, and a plan's counts have leapt. Recoveries had been taught that in [bug 411](bug-411-an-unpublished-plan-outranks-a-survivor.md), and salvages had not.

**Fix.** A plan that the newest atlas has not published, and whose log shows no service, is left out if the folders have as good logs as it was made from. Otherwise it counts name by name, as in [bug 417](bug-417-a-plan-in-doubt-hides-a-better-log.md).

To drop every such plan would be simpler. But its survivor's folder may be gone, and the plan is then the only copy.

**Test.** `TestASalvageUsesAnUnpublishedPlanOnlyForWhatNoDiskHas`.

**Cost.** None.
