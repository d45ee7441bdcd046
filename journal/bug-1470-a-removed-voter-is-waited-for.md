# Bug 1470: two regions wait for a voter that was removed long ago

State: open

Found by: the model of [bug 33](bug-33-restart-after-a-lost-region.md)

**How it shows.** One of three regions is lost, and its proxies are removed. The cluster serves on. Minutes later the power fails, and all survivors return on their own disks. Their shelves stay refused until disks are confirmed.

**Cause.** A removed proxy keeps each group's fifth place, so "all voters" never answer. But it has acknowledged nothing since the removal, and the four alone would outvote two old disks (`N=4` in `spec/region.pml`).

**Options.** None was built. Simply leaving removed voters out [lost a write](bug-31-remove-of-a-needed-voter.md): the group must first commit that it does without them.
A change to four voters would do that, but gives a region half of them, against the guarantees. A voter that keeps its place and is barred needs a new kind of change, in two steps.

**Test.** `TestAPowerCutEndsByItselfLongAfterALostRegionWasRemoved` is expected to fail.
