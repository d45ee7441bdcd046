# Bug 42: while memory was full, a procedure could not delete, and a retry could miss its outcome

State: fixed
Found by: the review at 52a7f88

**How it showed.** After one call was refused for memory, a call that would have freed 256 KiB was refused for ever. And the retry of a write that had run got 429 while its object was moving.

**Cause.** A refusal takes memory at the holder, so an origin that has seen one judges the next itself. It took every call to free nothing, and each such guess renewed itself.
It also took an object that was just leaving for an unused name, which can have no receipt.

**Fix.** Each procedure is judged apart, and a guess does not renew itself. Once a second an origin lets a holder judge a call that it has not already refused. Every name in use has a place in a read's answer.

**Tests.** `TestAProcedureCanDeleteWhileMemoryIsFull`, `TestAProcedureCanDeleteBesideCallsThatAreRefused` and `TestARetryGetsItsOutcomeWhileMemoryIsFullAndItsObjectMoves`.

**Cost.** A full holder stores one more refusal a second for each origin. Where one procedure both adds and deletes, and its adding calls all differ, its deletes share that one trial a second with them.
