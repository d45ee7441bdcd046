# Bug 267: retiring a shelf of many small objects took proxies beyond `--memory`

State: fixed

Found by: a tester of the fix of bug 243

**How it showed.** The holder of 672,000 tiny objects left. With `--memory 512MiB`, a survivor peaked at 535 MiB, and all three were full for 30 s.

**Cause.** Each object that is given leaves a forward, which may be larger than the object. Objects were given far faster than forwards were dropped.

**Fix.** A retiring shelf pauses while it has 32,768 forwards.

**Test.** `TestARetiringShelfWaitsForItsForwardsToBeDropped`. The same case then peaked at 508 MiB, which leaves little slack, and no proxy was seen full. That was one run, on four cores where the first had two.

**Cost.** A large shelf retires no faster than its objects' buckets hear of the moves, and waits if many of those are stranded.
