# Bug 1110: allotments keep charging a price that the book no longer has

State: open

Found by: a test of the clients and the library from outside

**How it showed.** Two mistaken prices were undone with `fletch revert`. The book said 9,000, and every region charged 90. A confirmed `reprice` was then ignored, and so was `open_event`. A recovery that lost those writes ended the same way. It breaks ALLOT-3.

**Cause.** Two things. Copies ordered prices by the book's `revision`, which is part of its value and so went back. And a revert or a recovery schedules no copy.

**Fix.** The first is mended: copies go by the book's version, which never falls. So `reprice` and `open_event` always arrive.

The second is open. An allotment's report could have the book send its prices again, which would end a wrong price within `report_after` of the first sale at it. That has not been tried. It must leave the report's descendants their allowance for a grant to every region.

**Test.** `test_prices_arrive_after_a_books_revision_has_gone_back` for the first. `TestARevertedPriceReachesTheAllotments` is expected to fail.

**Cost.** A number more in each copy.
