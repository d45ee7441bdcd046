# Bug 311: a proxy stays full beside empty ones

State: fixed

Found by: a tester, whose restore was still short of memory after proxies were added

**How it showed.** In a story. A proxy voted in the only two large shelves, and used 80% of its share. A proxy joined its region, and was given small shelves alone. Large writes to the two stayed refused.

**Cause.** The controller evens out the number of replicas in a region, and not their bytes.

**Attempt, not kept.** A second rule, which moves a large replica from a proxy beyond 70% to a neighbour that stays under it. This story then passed.
But the rule by number may fill a proxy beyond 70% where its fellow voters are as full, so nothing keeps the two from moving a replica to and fro, each time with a snapshot while memory is short.
Nor can it move a shelf's home or its first voter abroad. That is a worse risk than the bug, which loses nothing. A cure needs one rule for both number and size.

**Fix.** Size comes first. A proxy beyond 70% gives its largest replica, also as first voter abroad, to a neighbour that stays under that. Moves that only even out numbers or successions now fill a proxy to 60% at most.
So only repairs add to the bytes beyond 70%, every move by size lessens them, and the moves end. Replicas still move only within their region, and a shelf's home stays.

**Test.** `TestAnAddedProxyRelievesOneThatIsFull`.
