# Bug 1037: a refused restore deleted the objects of a `fletch dev` cluster

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** The restore was refused for a feed, and none of the ten examples was left.

**Cause.** The command deleted them before it asked.

**Fix.** It asks first. The cluster names its objects only if it has no other objection, and only that answer lets the command delete the examples. If it is refused even then, it puts them back.

**Test.** `TestARefusedRestoreLeavesTheExamplesUntouched`.

**Cost.** Examples that were put back have new versions, and no longer count as untouched.
