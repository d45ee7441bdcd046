# Bug 1047: a restore flooded narrow links between proxies, and failed

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** With links of 5 Mbit/s, a quarter of 20 MB was loaded, and the links had carried 237 to 369 MB.

**Cause.** A proxy sent every share of every batch at once, and all of it again after 0.8 s.

**Fix.** Each shelf has a window of package `flow`, like all other bulk. Shares wait in line, and leave in pieces. The same restore now ends after 42 s and 134 MB, in one run. It takes 127 MB on wide links.

**Test.** `TestARestoreSendsAShelfNoMoreThanItsWindow`.

**Cost.** Each window starts at 16 KiB, and takes some round trips to open.
