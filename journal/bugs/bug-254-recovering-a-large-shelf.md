# Bug 254: the recovery of a large shelf was done in single rounds

State: fixed

Found by: a look for siblings of bug 243

**How it showed.** By reading, and by a measurement: with 1,000,000 lost names, the end of round 0 took the successor 2.5 s and its plan 8.4 s.
Then on ten real proxies, on three busy cores: with 600,000 lost objects, the successor was deposed every 12 s, and reached term 10 in 90 s. After the fix the same recovery took 145 s, and no term changed.

**Cause.** The successor decoded each inventory, recorded its names, sorted them and made its plan, each in one round of the core. A leader sends no heartbeat meanwhile, and its
successor starts again from round 0. Each live shelf went over all its names in one round too, and was sent all the lost keys in one message, again for each page of its answer.

**Fix.** That work is queued, and about 16,000 names have their turn at each tick. What a round's end needs from the atlas is taken at once, and a live shelf lists a copy of its draft, so the decisions are the same.
Keys go 4,096 to a request, and a shelf takes its inventory once it has them all. A round can now outlast the minute for which shelves watch, so a successor that is getting on tells them so.

**Tests.** `TestNoRoundOfARecoveryGoesOverAllNames`, `TestARecoveryEndsThoughItsKeysComeSlowlyAndAreForgotten`, `TestAShelfTakesNoInventoryUntilItHasEveryKey`.

**Cost.** Format: new fields in `InventoryRequest` and `InventoryPage`. Each round of a recovery takes a round trip for each 4,096 lost names.

**Not done.** A survivor still encodes its frozen replica in one round. That happens once, so it can cost elections but does not repeat.
A live shelf encodes its finished answer in one round, and the directory of one bucket is one step.
