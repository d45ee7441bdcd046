# Bug 1667: `erase` can miss a hold that a busy key has just made

State: fixed

Found by: a review of the code

**How it shows.** `erase` deletes a cart whose timer is pending, and the seats stay held.

**Cause.** A key that changes during each of eight looks in a row, none of which shows a call, is deleted without a condition.

**Fix.** That exception is gone. `erase` deletes only the version whose calls it has looked for, and otherwise fails and says why.

**Options.** Holding a key's writes back during the look would erase it too, but needs a lock that outlives a request. Such a key has a new value a moment after its delete anyway, so its writer must be stopped in either case.

**Test.** `TestABusyKeyIsNotDeletedWithAHoldThatNoLookHasSeen`.

**On real processes.** The old build deleted the busy key in 3 of 3 runs. The new one refused in 3 of 3, and erased the key once its writer had stopped.

**Cost.** A key that is written without a pause cannot be erased until its writer stops.
