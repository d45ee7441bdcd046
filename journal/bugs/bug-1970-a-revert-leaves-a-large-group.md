# Bug 1970: a revert left a large group that nothing else had written

State: fixed

Found by: a review of the fix of [bug 1900](bug-1900-a-revert-splits-an-operation.md)

**How it showed.** On six real proxies, bad calls moved seats from one block to 40 carts. Nothing else wrote them. `fletch revert` left all 41 keys as `tied`. It had reverted them before that fix.

**Cause.** A group was one txn or nothing, and a txn has at most 16 keys.

**Fix.** A larger group is read whole, and begun only if no key must be left. Its first txn has the 16 keys that were changed most often, so a write to the block until then stops it with nothing changed. Each other key gets a conditional txn of its own. One that has been written before its turn is named, and the command ends with 1.

All these writes have IDs that end in a hash of the group's keys and versions. A second run finds that in the feed, and finishes the group, even if shoppers have written the block since.

| Option | Why it lost |
|---|---|
| A second run takes any key with its old value for its own work | That is [bug 1843](bug-1843-a-count-that-came-back-splits-a-revert.md) |
| A file of progress | The second run may be on another machine, and a kill can come between a write and its note |
| The block last | One shopper would leave every cart emptied and its seats sold, and no run could finish that |
| Stopping at the first key that has changed | The block has been reverted by then, so each further cart that is left disagrees with it too |

**Tests.** Those of `undo/steps_test.go`, which all fail without the fix. On real proxies, 600 carts were reverted plainly, after SIGKILL and SIGINT, while a proxy was killed, and with writes to the block or a cart in between.

**What is left.** If the bad code changes the group between two runs, the hash differs. The second then names the rest as `tied` and ends with 1, and `--split` reverts that.

**Cost.** Such a group is not reverted atomically, and a key that is written before its turn disagrees with the rest. Its IDs have 42 free bits in each millisecond. The command keeps four bytes for each write that no procedure has made.
