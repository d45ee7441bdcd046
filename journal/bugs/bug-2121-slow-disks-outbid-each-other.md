# Bug 2121: voters with slow disks outbid each other for minutes

State: fixed

Found by: the story of [bug 274](bug-274-a-slow-atlas-refuses-every-recovery.md), which failed with 19 of 48 seeds

**How it showed.** The disks of the atlas's voters took 3.2 s. `fletch recover` was refused, since the shelf "may have served", or it timed out.

**A wrong guess.** We looked for the fault in that refusal. But it was right: the atlas had been without a leader when the command was given, so nobody could say what the shelf had done since.
In three traced seeds it had none for 34, 70 and 95 s, and went through up to 19 terms.

**Cause.** A vote leaves only once it is on disk. A ballot's time counted from the request, and doubled to 3.2 s at most. So each replica began a new term just before the votes of the last one came.

**Fix.** While a slow disk has yet to save a replica's vote, that replica does not campaign. The ballot's time counts from then. Replicas with prompt disks behave as before.

**Option that lost** (not built). More doublings would take five vain terms to reach 12.8 s, and would slow elections that fail for other reasons.

**Test.** `TestAShelfCanBeRecoveredThoughEachVersionOfTheAtlasTakesSeconds` now passes with each of 200 seeds. `TestVotersWithSlowDisksElectALeaderInAFewTerms` counts the terms.
