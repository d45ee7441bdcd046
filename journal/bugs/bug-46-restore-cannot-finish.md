# Bug 46: a restore could not finish once it was short of memory, or had very many follow-ups on one line

State: fixed

Found by: the review at 52a7f88

**How it showed.** An import stopped with "add some, and run the restore again". With twice the proxies it stopped again: the old ones stayed full, and the new ones empty.
An import with 60,000 follow-ups on one line deposed leader after leader, and never ended. Either way the cluster stayed closed.

**Cause.** New shelves got buckets but no objects, and nothing moved objects in a closed cluster. Adding a follow-up to an object copies its whole list.

**Fix.** While a restore loads, each shelf sends its objects after their buckets (`followBuckets` in `custody/maintenance.go`). A line with over 1,024 follow-ups is refused
before the cluster closes; procedures put up to 256 on an object, so no backup has such a line. A restore also stops at a shelf's limit of follow-ups, and asks for proxies:
far beyond it, no call that makes others could ever run.

**Tests.** `TestARestoreThatWasShortOfMemoryFinishesOnceProxiesAreAdded`, `TestALineWithTooManyFollowUpsIsRefused`, and on real processes `TestAnImportWithManyFollowUpsOnOneLineEnds`.
With `-tags slow`: `TestAnImportThatWasShortOfMemoryFinishesAsItsErrorSays`.
A restore [no longer limits](bug-185-restore-of-a-full-shelf.md) the follow-ups of a shelf.

**Cost.** Each shelf walks its objects once for each change of the atlas during a restore. Not measured. An import must spread its follow-ups over keys.
