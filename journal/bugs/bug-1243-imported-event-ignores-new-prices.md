# Bug 1243: an imported event's allotments ignore new prices

State: fixed

Found by: a test of other fixes from outside

**How it showed.** An event was brought to another cluster with `fletch import`. After `reprice` and `open_event` the book said 9,500, and a shopper paid 19. It broke ALLOT-3, and came with the fix of bug 1110.

**Cause.** A copy keeps the book's version in its value. An import keeps values, and starts versions anew, so every new price looked older.

**Fix.** A copy that turns prices down has the book check its version. If the book has never had that one, it sends its prices again, and they overrule it. Taking any higher revision instead would let a late copy undo a revert.

**Test.** `test_prices_arrive_at_a_copy_that_was_imported_from_another_cluster`.

**Cost.** One more follow-up for each copy of prices that has been overtaken.
