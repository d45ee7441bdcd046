# Bug 1236: a record that its feed has dropped stays owed

State: fixed

Found by: the simulator, with `--seed 1032818554852 --feeds` at 42bf8e91. It was not tried on real processes.

**How it showed.** The cluster never settled.

**Cause.** One keeper [owed](bug-1024-power-cut-dropped-changes.md) a record of a retired shelf. Two others had dropped it for the feed's limits, and two new ones never got it.
So nobody could give it, and no majority could vouch for it. By the code, a restart of that proxy ends the debt.

**Fix.** As in [bug 1231](bug-1231-dead-leaver-holds-up-consumers.md), keepers tell each other what the feed's limits have ended, and nobody owes that. Before cluster version 3, a debtor goes by its own horizon alone.

**Test.** `TestARecordThatItsFeedHasDroppedIsOwedNoLonger`.

**Cost.** A field in format 3.
