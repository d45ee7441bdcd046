# Bug 1013: commands that catch up on a feed never ended under writes

State: fixed

Found by: a test of feeds from outside

**How it showed.** At 400 writes a second, `erase`, `history`, `revert` and `follow --until-caught-up` did not end in 45 s.

**Cause.** Any new record from a follower ended that shelf's part of a page, so its leader was never asked. The commands also waited for one page that found all shelves at their ends.

**Fix.** A page goes on from a follower's end to its leader's. The commands also ask the leaders for their ends once, and stop when they have come that far.
Such a stop may have a key's change without an earlier one from another shelf, so `revert` catches up a second time for those.

**Test.** `TestAPageThatBeginsAtAFollowerEndsAtTheLeadersEnd` and `TestCatchingUpEndsThoughWritesGoOn`.

**Cost.** A busy shelf's last page takes a second round of questions. `revert` takes about a second longer.
