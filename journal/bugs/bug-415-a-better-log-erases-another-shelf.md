# Bug 415: a better log of one shelf made a plan be discarded that had the only copy of another

State: fixed

Found by: reading the fix of [bug 414](bug-414-a-worse-voter-erases-a-plan.md), and then a story. It was never released

**How it showed.** A whole plan covered two shelves. The survivors of one died, and a voter of the other returned with a better log. The plan was discarded, and the first shelf's objects with it.

**Cause.** A plan is replaced as a whole, and nobody asked whether all its inputs could still be had.

**Fix.** A whole plan is discarded only while, for each of its sources, a proxy that answers has as good a log. Otherwise it is held: its publication would erase the better log.
`fletch recover` names both proxies. The hold ends when the survivor returns, or when the operator gives up the better log.

We did not merge the plan with the better log, since its counts have leapt and it does not say which shelf an object came from.
We did not let an approval end the hold, since that may have been given before the better log was known.

**Test.** `TestAPlanWithTheOnlyCopyOfOneShelfIsHeldWhenAnotherGetsABetterLog`.

**Cost.** If the survivor is gone for good, the operator cannot prefer the better log to the plan. Its writes stay only in its data folder.
A survivor that dies within three reports before a plan is replaced, or before the next is whole, is lost like one that dies before the first plan.
