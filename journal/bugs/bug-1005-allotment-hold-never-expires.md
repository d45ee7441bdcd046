# Bug 1005: `allot.hold` holds another seat than was asked for, and for good

State: fixed

Found by: a test of procedures from outside

**How it showed.** `{"seats": 1, "seat": 30}` got seat 5. Holds of 1 s and of 20 s were still there after 35 s. Results lacked `at`, `until` and `timer`.

**Cause.** The shop gained picks and expiry after the library was written, and the library read only `seats`. Its checkout did not look at a hold's end either.

**Fix.** `hold`, `reserve` and `checkout` do as the shop's. A seat that the allotment lacks is asked of the block. The library has the shop's `TIMED` switch, since the simulator's tally and the lab's comparisons play the plain shop.

**Test.** `test_a_hold_ends_like_the_shops`, `test_a_pick_gets_that_seat_or_none` and `test_a_hold_that_has_run_out_is_not_sold_though_its_timer_is_late`, in allot_test.star.

**Cost.** Each hold schedules a timer, and holds and checkouts read the time. A `Buyer`'s hold now ends after 20 s at an allotment, as it did at a block.
