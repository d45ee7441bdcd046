# Bug 1110: allotments keep charging a price that the book no longer has

State: fixed

Found by: a test of the clients and the library from outside

**How it showed.** Two mistaken prices were undone with `fletch revert`. The book said 9,000, and every region charged 90. A confirmed `reprice` was then ignored, and so was `open_event`. A recovery that lost those writes ended the same way. It breaks ALLOT-3.

**Cause.** Two things. Copies ordered prices by the book's `revision`, which is part of its value and so went back. And a revert or a recovery schedules no copy.

**Fix.** Copies go by the book's version, which never falls. So `reprice` and `open_event` always arrive. And two things notice a change that has told no copy:

- A block that lends looks at its book every 5 s. A `reprice` adds 1 to both the version and the revision, so if those part, the prices are copied again.
- An allotment's first sale after each report has the book check its copy. That also mends a copy whose own shelf has lost a write, and serves blocks that were opened by the earlier library, or imported.

**What lost.**

| | Why |
|---|---|
| Only the check at a sale | In a quiet sale the first buyer of each region pays the wrong price, however long after the revert |
| The check rides on the report | It comes `report_after` later, and halves the allowance that a grant to every region needs |
| Copies that lapse | A region that is cut off could no longer sell its seats, and a rejected call can schedule no renewal |
| The block tells the book's `copies` | A revert can take that list out too. The block has its own |

**Tests.** `TestARevertedPriceReachesTheAllotments`, `TestAPriceThatIsPutIntoTheBookArrivesAndMovesNothing`, and those of prices in `allot_test.star`. On real proxies, three regions charged 90 after the revert with 4fe11fcb, and now charge 9,000.

**Cost.** A number more in each copy and each block. A follow-up that only reads for each report, and one every 5 s for each block that lends, which is pending until the block is closed or sold out.
As after a `reprice`, the old price is charged until the new one has come.
