# Bug 1510: allotments still missed some changes of their price book

State: fixed

Found by: a test of the fix of bug 1110

**How it showed.** Twenty seconds after the book had changed, the first buyer of every region paid the old price:

- after the revert of a mistaken `PUT`;
- after a `reprice` of a book whose `copies` a `PUT` had dropped;
- after any `PUT`, if an earlier one had lacked `revision`;
- for held seats, at a closed allotment.

In `fletch test`, so did the first buyer of a block that was opened after a `PUT`.

**Cause.** The watcher took any change that added 1 to both version and revision for a `reprice` that had told all copies. A book without a revision made it fail. And nobody watches for a region whose allotments are closed.

**Fix.** `reprice` leaves the book's new version in `copied`, which no revert can bring back. The watcher skips only the regions that were told of that very version, and passes over a book without prices.
An invitation brings the prices. A closed allotment sends buyers to the block.

To copy after every change is simpler, but each `reprice` would then be sent again by every block.
A first try still started the watcher from `join`. That no longer had a full allowance, so the watcher's ran out after a few changes. Now `open_block` starts it, and it lasts as long as the block could lend.

**Tests.** Six in `allot_test.star`, from `test_a_revert_that_adds_one_to_the_revision_arrives` on. `TestTheProcedures` runs them.

**Cost.** A follow-up for each invitation. Seats that were held at an allotment which has closed since take a trip to the block.
