# Bug 1034: while a block lends, a free seat is "no such seat"

State: fixed

Found by: a test of an application engineer's work

**How it showed.** Seat 1,000 was free on the block's map, and `shop.hold` rejected it.

**Cause.** The shop refused every pick while the block had loans.

**Fix.** It goes by the map, in which lent seats are set. It cannot tell those from sold ones, and says `that seat is taken or lent`. A pick that leaves the block short calls seats home, as any sale does.

**Test.** `test_a_block_that_lends_sells_its_own_seats_by_number` and `test_picks_call_seats_home_when_the_block_runs_short`.

**Cost.** None.
