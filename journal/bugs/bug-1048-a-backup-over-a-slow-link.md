# Bug 1048: a backup failed over a link that was slow for the number of shelves

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** With 15 proxies and 1 Mbit/s, a backup of 4 MB gave up after three cuts, and blamed a shelf.

**Cause.** It fetched a page from up to 128 shelves at once, and gave each attempt 12 s.

**Fix.** That of [bug 1046](bug-1046-a-restore-over-a-slow-link.md). The window starts at four pages, and a page whose bytes keep coming does not time out.

**Test.** `TestABackupOverANarrowLinkFetchesEverythingOnce`.

**Cost.** Five round trips until 128 shelves are read at once.
