# Bug 1483: `erase` can miss a timer that moves during a fault, or that a busy key has just made

State: open

Found by: a review of the fix of [bug 1032](bug-1032-erased-cart-strands-its-seats.md). Real processes showed the case without a fault, which is [bug 1413](bug-1413-erase-missed-a-moving-timer.md)

**How it shows.** `erase` deletes a cart whose timer is pending, and the seats stay held.

**Cause.** Shelves answer a listing at different moments. So it misses a timer that arrives at a shelf which has answered, if the giver answers later and no longer remembers it.
That takes a parcel that was 5 s on its way, a failover of the giver, or over 1 MiB of further calls that have left it. `erase` lists four times, and each listing must miss it.
And a key that changes during each of eight looks in a row, none of which shows a call, is deleted without a condition. A hold in that last moment is missed.

**Why it is open.** An exact listing needs a cut, which halts all shelves. Refusing a key that is written without a pause would leave no way to erase it.

**Test.** `TestAListingOfAKeysCallsHasOneThatArrivesAfterALongWay` is expected to fail.
