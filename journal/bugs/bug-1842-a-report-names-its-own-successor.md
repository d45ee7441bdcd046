# Bug 1842: a recovery's report named its own successor as a predecessor

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** In an upgraded cluster that was still at version 2, no shelf had ever retired. A report said that each lost shelf may have taken over from the recovery's own successor, and warned of objects that are "lost and in no list, HOWEVER OLD".

**Cause.** Since [bug 1029](bug-1029-report-omits-an-inherited-shelf.md), a report names every shelf that retires without a record of its heirs. A successor begins to retire as soon as it has opened.

**Fix.** A lost shelf's successor is left out. It opens only after that shelf has been given up, and so has given it nothing.

**Test.** `TestAReportDoesNotCallTheSuccessorAPredecessor`.

**Cost.** None. Other shelves that retire after the recovery may still be named needlessly.
