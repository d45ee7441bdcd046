# Bug 2300: the status offers to confirm newer files that bring a second copy

State: fixed

Found by: a separate check of [copies](../a-copy-knows.md) and [marks in the logs](../logged-marks.md) together, in the simulator

**How it showed.** An object moved, and all proxies went back to before that. The giver's voters were on snapshots, and went on without a witness. Most of the taker's were on copied files, and waited.
Those then got their newest files, again by a copy. The status said that confirming them "loses nothing", and the object then had two copies.
Six real proxies showed the same: two read the new value, and four the old.

**Cause.** Voters that are mostly on copies asked no witness, since no answer could let them go on. But the status learns only from that inquiry that a log rests on a lost commit, and confirmed disks ask nobody.

**Fix.** They ask all the same, and the status says "Do not confirm any disk". This inquiry is kept apart from the one that allows an election, since an operator may act hours later.

**Test.** `TestNewerFilesThatReturnTooLateAreNotOfferedForConfirmation`.
