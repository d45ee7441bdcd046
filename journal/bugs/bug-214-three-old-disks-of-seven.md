# Bug 214: with seven replicas, three old disks could vouch for an old atlas

State: fixed

Found by: a reading of the fix of [bug 196](bug-196-old-disk-in-a-bare-majority.md)

**How it showed.** Only in a test of the rule. Six proxies of eleven have a revocation. Three of those return with old disks and the other three are silent. The eight that answer counted as enough, and none knew of the revocation.

**Cause.** The rule allowed for two old disks whatever the number of replicas, though seven voters outvote three, and go by the atlas to do so.

**Fix.** It allows for as many as a shelf outvotes, and for two at least.

**Test.** `TestWitnessesAllowForAnyNumberOfOldDisks`, since [the count is gone](../witnesses.md).

**Cost.** With `--replicas 7`, while the atlas has no leader, proxies that have restarted may need one more of their number, or `fletch confirm-disk`.
