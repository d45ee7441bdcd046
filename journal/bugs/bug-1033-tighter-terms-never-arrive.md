# Bug 1033: tighter terms never reach the allotments

State: fixed

Found by: a test of an application engineer's work

**How it showed.** After `open_block` with `{"percent": 2, "least": 10, "most": 20}`, each allotment still had 165 seats.

**Cause.** Only a grant carries terms, and `join` sent none if a region's part was below `least`.

**Fix.** A region that may be open gets a grant in any case, if need be of no seats.

**Test.** `test_terms_that_lend_little_reach_the_allotments`.

**Cost.** Two follow-ups for each such region.
