# Bug 1124: a recovery's report took empty proxies beyond `--memory`

State: fixed

Found by: a test of recoveries with old disks and full memory, on real processes

**How it showed.** After a recovery of 20,000 keys of 250 bytes, 25 new tokens took the atlas's voters to 552 MiB of 512.

**Cause.** Each entry of the atlas's log had all shelves, and so 5 MB of keys.

**Fix.** From cluster version 3, an entry has a report only if it changes that shelf. At version 2 the bug remains, since a voter may run the release before.

**Test.** `TestAReportIsLoggedOnlyWithTheVersionThatChangesItsShelf`.

**What is left.** In one run afterwards no proxy passed its limit, and 50 tokens added little. But the peaks were 400 to 499 MiB already before those. That was not profiled.
