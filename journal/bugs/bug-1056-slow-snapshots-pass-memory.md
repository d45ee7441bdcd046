# Bug 1056: two slow snapshots take every proxy past its memory

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** With data at 82% of its share, two snapshots of a small feed were read slowly while all objects were overwritten. Proxies with 1,024 MiB reached about 1,270.

**Cause.** Each cut keeps the values that have been replaced since, and nothing counted them.

**Fix.** A shelf adds up the objects that change after a cut. Once data and cuts together pass 170% of the share, a proxy gives up its newest parts, and logs that. Data beyond the share does not count here,
so that a proxy which is too full can still give a backup. The same run now reaches 988 MiB, and the second snapshot gets 410.

**An option that lost.** Counting cuts as data would refuse checkouts for the sake of a slow reader.

**A fix that failed.** One proxy still reached 1,059 MiB, since the feed's image of a part kept that alive. An image now goes with its part.

**Tests.** `TestAProxyThatIsShortOfMemoryGivesUpItsNewestCut` and `TestAnImageDoesNotOutliveItsPart`.

**Cost.** A backup or a snapshot may have to start again. For a single one that takes data over 85% of its share, and about as many bytes of changes. An object that falls idle between changes counts each time.
A part stops being counted further once its replica is replaced or dropped.
