# Bug 1546: a stop just after an upgrade did not count toward `--keep`

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** All proxies were stopped seconds after their upgrade from 4fe11fcb, for longer than a feed keeps changes. It then served those for another `--keep`.

**Cause.** The [file `uptime`](bug-1235-a-stop-does-not-count-toward-keep.md) was first written with a new atlas, which may take half a minute to come.

**Fix.** A proxy also writes it as it starts, from the atlas on its disk. That one's age is still not counted until the next has come.

**Test.** `TestAStopBeforeAnyNewAtlasIsCounted`.
