# Bug 2480: a holder sheds large objects into a memory that is nearly short

State: fixed

Found by: `TestThoseWhoHoldMostReceiptsGiveWayFirst`, after a change of timing

**How it showed.** A crowd held a proxy's memory at 70%. Whenever that dipped below, the holder handed six large carts to a neighbour, and the memory jumped to 85%. Newcomers were then refused too.
The test failed so for five of twelve moments at which it could begin.

**Cause.** Shedding asked only whether the taker was under pressure. A voter of both shelves has each object three times over while it moves.

**Fix.** A holder sheds at once no more than a third of its spare memory, or 64 KiB. In ten runs of the test the memory then peaked at 71 to 80%.

**Test.** `TestThoseWhoHoldMostReceiptsGiveWayFirst`.
