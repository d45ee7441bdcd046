# Bug 274: a slow atlas refused every `recover`

State: fixed

Found by: a reading of the recoveries and the operator's advice

**How it showed.** In a story. The disks of the atlas's voters took 3.2 s. Each `recover` of a stranded shelf was refused, since the shelf "may have served".

**Cause.** The controller watched stranded shelves only when it made a plan, and makes none while a version is on its way. It took that gap for a pause of its own, and began the outage anew with one more version.

**Fix.** It keeps watching while it waits. A true pause, or news that the shelf serves, still ends the watch.

**Test.** `TestAShelfCanBeRecoveredThoughEachVersionOfTheAtlasTakesSeconds`.

**Cost.** None.
