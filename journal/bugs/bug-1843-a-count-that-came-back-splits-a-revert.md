# Bug 1843: a revert undid half an operation if a key had its old value again

State: fixed

Found by: a test of the fix of [bug 1900](bug-1900-a-revert-splits-an-operation.md) from outside

**How it showed.** On six real proxies, a bad call moved a seat from a block to a cart. Another shopper then gave one back, so the block's count was as before. `fletch revert` emptied the cart, left the block, and ended with 0. Of 12 seats, 11 were left.

**Cause.** A key with its old value was `as before`, whoever had written that. The rule lets a revert be run again, and did not hold up the key's group.

**Fix.** While any key of a group is still to be reverted, one that something else has changed is `changed since`, whatever its value. An earlier run has reverted all of a group or none, so a second run still succeeds. Larger groups mark their writes ([bug 1970](bug-1970-a-revert-leaves-a-large-group.md)).

**Test.** `TestARevertUndoesAllOfAnOperationOrNothing`, in the case "one has changed back".

**Cost.** If some keys of a group were put right by hand, the rest need `--split`.
