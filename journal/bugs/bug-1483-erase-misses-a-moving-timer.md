# Bug 1483: `erase` can miss a timer that moves during a fault, or that a busy key has just made

State: fixed

Found by: a review of the fix of [bug 1032](bug-1032-erased-cart-strands-its-seats.md). Real processes showed the case without a fault, which is [bug 1413](bug-1413-erase-missed-a-moving-timer.md)

**How it shows.** `erase` deletes a cart whose timer is pending, and the seats stay held.

**Cause.** Shelves answer a listing at different moments. So it misses a timer that arrives at a shelf which has answered, if the giver answers later and no longer remembers it.
That takes a parcel that was 5 s on its way, a failover of the giver, or over 1 MiB of further calls that have left it. `erase` lists four times, and each listing must miss it.
And a key that changes during each of eight looks in a row, none of which shows a call, is deleted without a condition. A hold in that last moment is missed.

**Fix.** Each second, a leader notes the calls in its outboxes as having just left. That covers a slow parcel, and one from an earlier term.
If it has had no room to remember a call, it answers no listing for that call's keys for 5 s. The busy key is [bug 1667](bug-1667-erase-misses-a-busy-keys-hold.md).

**What is left.** One listing can still miss a call if the giver forgets its parcel and fails over while that listing waits. It would take four such failovers in a row to mislead `erase`.

**Test.** `TestAListingOfAKeysCallsHasOneThatArrivesAfterALongWay`, `TestAShelfKnowsWhichKeysDeparturesItHasHadNoRoomFor`.

**Cost.** `erase` may wait while a shelf gives away over 1 MiB of calls in 5 s. Such a leader keeps up to 65,536 digests of keys.
