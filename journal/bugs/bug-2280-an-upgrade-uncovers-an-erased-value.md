# Bug 2280: an upgrade uncovered a value that 86c36ac3 had kept hidden

State: fixed

Found by: a separate check of the fix of [bug 1930](bug-1930-no-proxy-has-a-note-of-a-wrong-date.md), on real processes

**How it showed.** Six proxies of 86c36ac3 dated a change an hour ahead, lost it from their feeds, and erased its key. One then started on an old disk that had the change.
86c36ac3 showed `(erased)`, and rewrote the file. After a rolling upgrade, the same disk showed the value in `fletch history`, and kept it.

**Cause.** The entries of 86c36ac3 still go by dates. But the rule that they also cover dates in the future had been deleted with the notes of wrong dates.

**Fix.** That rule is back, and matters only for such entries.

**What lost.** Turning them into entries without dates. One whose version was too high would then hide later writes.

**Test.** `TestAnErasureOfAnEarlierReleaseStillHidesAFutureDate`.
