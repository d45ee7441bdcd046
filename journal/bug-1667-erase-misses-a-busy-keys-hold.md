# Bug 1667: `erase` can miss a hold that a busy key has just made

State: open

Found by: a review of the code

**How it shows.** `erase` deletes a cart whose timer is pending, and the seats stay held.

**Cause.** A key that changes during each of eight looks in a row, none of which shows a call, is deleted without a condition.

**Why it is open.** Refusing a key that is written without a pause would leave no way to erase it. A fix needs a way to hold a key's writes back during the look, which has not been built.

**Test.** `TestABusyKeyIsNotDeletedWithAHoldThatNoLookHasSeen` is expected to fail.
