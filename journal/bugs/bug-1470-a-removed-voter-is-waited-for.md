# Bug 1470: two regions waited for a voter that was removed long ago

State: fixed

Found by: the model of [bug 33](bug-33-restart-after-a-lost-region.md)

**How it showed.** One of three regions was lost, and its proxies were removed. The cluster served on. Minutes later the power failed, and all survivors returned on their own disks. Their shelves stayed refused until disks were confirmed.

**Cause.** A removed proxy keeps each group's fifth place, so "all voters" never answered. But it had acknowledged nothing since the removal, and the four alone outvote two old disks.

**Fix.** From cluster version 3, a group logs that it does without a removed voter, [in two steps](../../internal/core/replica/barred.go). First its answers stop counting, and then nobody waits for them.
A group that has already stopped can log nothing, so a removal still ends no wait.

| Option that lost | Why |
|---|---|
| Leave out whoever the atlas calls removed | It [lost a write](bug-31-remove-of-a-needed-voter.md) |
| Change to four voters | A region would have half of them, against the guarantees |
| One step | A new leader that has not applied it still counts the removed voter (`BREAK_BAR_FIRST` in `spec/barred.pml`) |

**Tests.** `TestAPowerCutEndsByItselfLongAfterALostRegionWasRemoved`, and those of `internal/core/replica/barred_test.go`. Four real proxies that were killed together, 10 s after the removal, served again by themselves.

**Cost.** Four entries in each of a removed voter's groups, and two new fields in a snapshot. If a recovery of the atlas loses the removal, that voter counts again only once the others have taken both steps back.
