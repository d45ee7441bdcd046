# Starting sooner

## The problem
With 2 million objects on nine proxies, a whole restart stopped checkouts for 21 to 29 s on six cores, and one proxy was ready after 7 to 12 s.

## Where the time went
One proxy with about a million replicas of objects, started alone under the profiler. These are single runs, in seconds of processor time.

| | Before | With pages that change in place |
|---|---|---|
| reading snapshots | 1.72 | 0.72, and now side by side |
| replaying the log | 1.00 | 1.00 |
| packing what was replayed | 0.75 | 0.46 |
| fetching fresh memory | 0.98 | 0.16 |
| the whole process | 6.0 | 3.3 |

**Each object that was packed copied its page of 128,** in case a snapshot shared it. A page is now copied only by its first change after a copy of the set, and a snapshot's objects are appended in order.

**A restore left much in the log.** A checkpoint waited for a log of half the state's size, but a new object takes fewer bytes there than it counts for in the state.
A shelf that has grown by an eighth now gets one. We did not measure that by itself.

**The neighbours copied the replicas of a proxy that restarted,** on the same cores. [That has ended](room.md).

## Results
Nine real proxies on three cores of a busy machine, under a sale whose history was checked in the second run. One run each, so these are rough.

| | Before | After |
|---|---|---|
| One proxy is ready | 17.2 s, at 41% of its share | 0.9 s, at 24% |
| The cluster has settled again | 29.2 s | 4.0 s |
| All restart: the longest checkout | 48.1 s | 13.0 s |
| The restore | 114 s | 89 s |

On a quiet machine of 32 cores, in turn, with 2 million objects and checked histories:

| Three runs each | 86c36ac3 | cc0da9d5 | Of before, by medians |
|---|---|---|---|
| One proxy is ready | 5.4, 5.4, 5.5 s | 0.9, 1.0, 1.0 s | 19% |
| The cluster has settled again | 8.0, 8.7, 8.1 s | 3.4, 4.1, 3.5 s | 43% |
| All are killed and restart: the longest checkout | 13.7, 11.6, 13.4 s | 7.0, 7.5, 7.4 s | **55%, where the goal was half** |
| The restore | 38, 26, 28 s | 25, 29, 27 s | no change |

Of those 7.4 s, about one is loading and five are the wait below. The rest is for two elections, the atlas's and then a shelf's, and for the client's next attempt.

## What is left
After a whole restart, voters wait 5 s for [witnesses that they may never have heard of](bugs/bug-395-a-witness-that-joined-after-the-copies.md). That begins once the slowest has loaded.
Counting it from each proxy's own start would hide it behind the loading, but would miss a witness that starts late. So it stays, and an empty cluster takes 6.5 s.
Logs are still replayed on one thread, since replay also makes the records of feeds and the parts of backups.
