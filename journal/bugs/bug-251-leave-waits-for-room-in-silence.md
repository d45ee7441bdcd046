# Bug 251: a leave waited for room, and the status did not say so

State: fixed

Found by: a reading of the layout

**How it showed.** In a story. No other proxy had room for one of a leaving proxy's replicas, so the leave did not end. `fletch status` said only that the cluster had not settled.

**Cause.** Waiting is right, since the replica would overfill another proxy. But the layout passed those over without telling anybody.

**Fix.** The controller notes each shelf that keeps a leaving or dead voter while a proxy was passed over for lack of room. The status has `no_room` for it, and `fletch status` says what to do.

**Tests.** `TestTheStatusSaysWhenALeaveWaitsForRoom`, `TestTheStatusNamesAShelfThatLacksRoom`.

**Cost.** Format: one more field in the status of a shelf.
