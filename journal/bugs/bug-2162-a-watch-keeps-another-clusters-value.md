# Bug 2162: a watch keeps another cluster's value

State: fixed

Found by: restoring the wrong backup and then the right one, behind one address

**How it showed.** Watches in all three clients said `live` with the price 100, while `get` gave 250. A write on condition of the first cluster's version passed in the second.

**Cause.** Both backups had the same highest version, so both restores gave every key one version. The clients dropped a new stream's first state if its version was unchanged.

**Fix.** The clients compare the value too, which also covers two clusters that were never restored. Each restore draws the low 32 bits of its first version at random.

| Lost | Why |
|---|---|
| The cluster's ID in each stream | It needs new proxies, and tells nothing more: an equal version and value are the present state of either cluster |
| A first version from the clock | It rests on clocks, and two clusters that start close together soon reach each other's versions |
| Drawing 46 bits | The epoch is the version's high bits. A client that went from one cluster to the other could bring an ID of an epoch that the second never reaches |

**Test.** `TestEachRestoreHasVersionsOfItsOwn`, `TestAWatchGoesOnAtTheNextProxy`, and its like in TypeScript and Python.

**Cost.** A condition from another restored cluster still passes once in 2³². If both clusters go on to recover a shelf, the recovered keys leap to the same version.
