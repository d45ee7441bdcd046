# Bug 1486: slow clocks can date a change too early

State: open

Found by: a review of the fix of [bug 1406](bug-1406-slow-clocks-after-a-stop.md). The simulator shows it

**How it shows.** Most clocks are slow. A start from a time, and so `revert --since`, misses a change that was made after that time, with no gap.

**Cause.** The date is the latest time that has surely come. That lacks the time for which the machines were off, and stands still across the versions of the atlas that are made under slow clocks.
A keeper that lacks records, and has no horizon for them, dates one in the same way.

**Why it is open.** After a power cut no proxy can know the right date. Where clocks are seen to be slow, a record could say that its date is only the earliest possible, so that a revert refuses. That changes the log's entries and the records, and was not built.

**Test.** `TestSlowClocksAfterAPowerCutMisdateNoChange` is expected to fail.
