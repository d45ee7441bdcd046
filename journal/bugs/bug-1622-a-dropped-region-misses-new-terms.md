# Bug 1622: new terms miss a region that the price book no longer names

State: fixed

Found by: a test of allotments from outside

**How it shows.** A `PUT` replaces the price book, and `open_event` names one region. After `open_block` with a `most` of 20, another region still has 165 seats. It breaks ALLOT-4.

**Cause.** `open_block` invited only the regions in the book's `copies`, though others were open.

**Fix.** It also invites those that the block lists as open. It rejects over 60 in all, which no review could call back.

**Test.** `test_new_terms_reach_an_open_region_that_the_book_no_longer_names` and the next, which `TestTheProcedures` runs.

**Cost.** None.
