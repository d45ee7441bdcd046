# Bug 1940: an allotment's timer ends the hold of another block

State: fixed

Found by: a test of the fix of [bug 1890](bug-1890-a-deleted-allotment-strands-holds.md) from outside

**How it showed.** The box office holds seats 1 and 2 of block 1 for a cart, and names the block first. Under the same ID it holds two seats at an allotment of block 0, which is another operation.
When that hold expires, the allotment gets the numbers 1 and 2, and block 0 sells them a second time. It breaks ALLOT-1. A shopper cannot cause it, since her calls name the cart first.

**Cause.** That fix, which no release has, took the first block that had a reserve with the timer's ID.

**Fix.** The timer takes only the block after which its allotment is named. On real proxies, the case now sells no seat twice.

**Test.** `test_a_timer_ends_no_hold_of_another_block_that_has_its_id` in `allot_test.star`, which `TestTheProcedures` runs.

**Cost.** An expiry spells one key.
