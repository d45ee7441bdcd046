# Bug 1732: a start from `oldest` skipped a retired shelf whose voters were absent

State: fixed

Found by: a test of the fix of [bug 1660](bug-1660-oldest-skips-a-retired-shelf.md) from outside

**How it showed.** Among nine real proxies, a shelf retires, and its three voters are paused at once. A consumer starts from `oldest` 20 s later. After they return, it gets none of the shelf's 600 changes, and no gap.

**Cause.** Only the voters that were awaited counted as silent, and absent ones are not awaited. Proxies that had left, and former voters, also counted as having answered. And a successor that had retired in turn was not looked at.

**Fix.** The stream is read from its first record unless most of the remaining last voters have answered, of its shelf and of each retired successor (`lacksLastVoters`).
Voters can be absent for long, so a keeper now tells with its position how far the feed's limits have ended the stream. A start at or before that needs nobody else.

**Test.** `TestAStartFromTheOldestDoesNotPassOverARetiredShelfsAbsentVoters`, `TestAStartFromTheOldestNeedsNoAbsentVoterForWhatHasExpired`. On real processes both starts from `oldest` got all 600 changes, where the old build's got none.

**Cost.** While those voters stay absent, such a start gets a `dropped` gap, unless a keeper knows that the missing changes have expired. Before cluster version 3 none tells that.
