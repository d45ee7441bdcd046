# Bug 1914: a restore of large objects over narrow links makes shelves change leaders

State: open

Found by: the fixing of [bug 1264](bug-1264-large-objects-flood-narrow-links.md)

**How it shows.** Six real proxies at 5 Mbit/s had 5 to 9 new terms in each restore. In a story, 100 objects of 60 KB cause 2 at 5 Mbit/s, and 11 at 3. At 2 Mbit/s there were 16, and the restore had not ended after a minute.

**Cause.** Not traced. The story's client gives each batch only 2 s, and so sends more copies than `fletch restore` does. Bug 1264 has the four attempts that made it rarer.

**Test.** `TestARestoreOverNarrowLinksChangesNoLeader` is expected to fail.
