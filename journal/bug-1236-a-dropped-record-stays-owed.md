# Bug 1236: a record that its feed has dropped stays owed

State: open

Found by: the simulator, with `--seed 1032818554852 --feeds` at 42bf8e91. It was not tried on real processes.

**How it showed.** The cluster never settled.

**Cause.** One keeper [owed](bug-1024-power-cut-dropped-changes.md) a record of a retired shelf. Two others had dropped it for the feed's limits, and two new ones never got it.
So nobody could give it, and no majority could vouch for it. By the code, a restart of that proxy ends the debt.

**Fix.** None yet, for lack of time. As in [bug 1231](bug-1231-dead-leaver-holds-up-consumers.md), keepers should tell each other what the feed's limits have dropped.

**Test.** `TestARecordThatItsFeedHasDroppedIsOwedNoLonger`, which is expected to fail.
