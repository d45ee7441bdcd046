# Bug 20: arguments whose names collide held up a proxy, uncharged

State: fixed

Found by: the review at 52a7f88

**How it showed.** 130 kB of arguments took 608 ms to parse, and were charged 21 ms. Beside one such caller, the median of honest calls went from 2.5 ms to 1.1 s.

**Cause.** Starlark's hash of a string under 12 bytes can be predicted. The meter priced 64 probes of a chain as one step, which is right only if the keys' hashes differ.

**Fix.** The meter hashes each key itself before a dict sees it, and charges for every other key of the call with that hash (`procedure/chains.go`). That covers
parsing, `dict()`, `update`, `|`, `==` and `**`. To look at the clock while parsing would not have been enough, since each of the others is a single step.

**Tests.** `TestArgumentsWhoseNamesCollideAreChargedWhatTheyCost`, `TestNoSingleStepTakesManyTimesTheLimit`, and on real processes `TestCallsWithCollidingArgumentsHoldUpNobody`.

**Cost.** Once a call has a dict of 64 keys, each use of a key takes a lookup in a Go map, and four more steps. The time was not measured.
