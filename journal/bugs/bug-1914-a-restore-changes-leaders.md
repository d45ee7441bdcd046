# Bug 1914: a restore of large objects over narrow links makes shelves change leaders

State: fixed

Found by: the fixing of [bug 1264](bug-1264-large-objects-flood-narrow-links.md)

**How it shows.** Six real proxies at 5 Mbit/s had 5 to 9 new terms in each restore. In a story, 100 objects of 60 KB cause 2 at 5 Mbit/s, and 11 at 3. At 2 Mbit/s there were 16, and the restore had not ended after a minute.

**Causes.** A trace of the large messages showed bursts of up to seven objects, after windows had grown on a link that was full.

| Cause | Fix |
|---|---|
| A window took its first round trip for the usual one, though most of that was its own object's time on the link | It starts from the atlas's round trips |
| A piece was given up with its batch, and the next left while it was still on the link | A piece outlasts its batch |
| A batch that was tried again sent its finished objects again | The origin remembers the large ones |
| A shelf that had an object already answered at once, and the window doubled | Such an answer says so, and does not count. That needs cluster version 4 |

With the first three, the story passed with 7 seeds of 20. With all four it passed with 20. We did not measure them one by one, nor on real processes.

**Test.** `TestARestoreOverNarrowLinksChangesNoLeader`.

**Cost.** Over such links only one large object is under way at a time. The story took 60 s with the first three fixes, and 48 s before.
