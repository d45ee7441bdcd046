# Bug 188: a rollback that was worked out from an old listing installed the wrong version

State: fixed

Found by: a tester of the fixes of tokens

**How it showed.** Three regions of seven, with the atlas's quorum, were cut off and confirmed version 3 of a module. At a proxy of the other four, `fletch procedures rollback` read version 2.
Once the cut had ended it installed the source of version 1, and exited with 0.

**Cause.** The command chose "the version before this" from one proxy's listing, and [that can be old](bug-190-most-proxies-vouch-for-an-old-atlas.md).

**Fix.** The command sends the version that it read, as `from`, and the atlas's leader refuses the rollback if the module is at another. So it needs no rule of freshness, and also notices a deploy that overlaps it.
Another attempt with the same ID still gets the first answer.

**Tests.** `TestARollbackFromAnotherVersionChangesNothing`, and on real processes `TestMostProxiesWithAnOldAtlasRefuseNoGoodTokenAndRollNothingBack`.

**Cost.** Such a rollback exits with 1 and must be asked for again. The route has a new optional parameter, and the Go client `RollBackFrom`. In a command, a module's version now means the one to replace.
