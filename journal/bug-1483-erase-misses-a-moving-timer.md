# Bug 1483: `erase` can miss a timer that keeps moving, or that a busy key has just made

State: open

Found by: a review of the fix of [bug 1032](bug-1032-erased-cart-strands-its-seats.md). Real processes showed it in two runs of seven, with six carts whose timers a block carried that eight proxies wrote under `--placement pull`

**How it shows.** `erase` deletes a cart whose timer is pending, and the seats stay held.

**Cause.** Shelves answer a listing at different moments. So it misses a timer that completes a move from a shelf that answers late to one that has answered. `erase` lists four times, so that takes four such moves.
And a key that changes during each of eight looks in a row, none of which shows a call, is deleted without a condition. A hold in that last moment is missed.

**Why it is open.** An exact listing needs a cut, which halts all shelves. Refusing a key that is written without a pause would leave no way to erase it.

**Test.** `TestAListingOfAKeysCallsHasOneThatMovesMeanwhile` is expected to fail.
