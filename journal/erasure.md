# Erasure: rewrite the files

## The problem
Thirteen minutes after a `delete`, `grep` found an address on ten proxies' disks. Nothing bounded that time. A checkpoint waited for 8 MiB of log, which a quiet shelf never writes.
Pebble was tuned to compact as late as it could. And a leader kept its last 3 MiB of log in memory for ever.

## Options
| Option | |
|---|---|
| Encrypt each object under its own key, and destroy that | Not built. It would also cover backups. But the keys need a replicated store that itself erases, which is this problem again, and a write could no longer be logged as a difference |
| Track which files have which keys | Not built. It costs every write something, and a receipt of one key may tell another's value |
| **Checkpoint everything, then compact** | Chosen. Nothing is added to a write, and it needs no new format. It costs a snapshot of each changed replica about every 25 minutes, which a busy shelf takes far more often anyhow |

Pebble keeps up to nine old write-ahead logs to use them again, although our file system layer never lets it. They survive a flush and a full compaction, so a scrub removes them itself.

## Receipts cannot be hurried
The wish was that `fletch erase` hurries everything. But an outcome may hold any value that its operation read, under another key, on any shelf, and it does not list those keys.
Dropping all receipts early would answer every retry in the cluster with "too old to tell". Blanking their results would give retries wrong answers.
Listing keys in each receipt would cost every write memory, for the sake of five minutes in a process that the law gives a month. So an erasure waits for them, and each proxy then checks
its own replicas for any that are left.

## An erasure stays in the atlas until every proxy has done it
A proxy that was away has feed files with the values, and would serve them and give them to others. So it must find the erasure when it returns.
Keeping each for as long as its feeds keep changes would put a week of customers' keys into every atlas.

## A ledger of the erasures that are done
"Every proxy has done it" is true only of the disks of that moment. An older copy of a disk brought values back ([bug 1040](bugs/bug-1040-old-disk-serves-erased-value.md)), and so did an older cut ([bug 1011](bugs/bug-1011-snapshot-serves-erased-value.md)).

| Option | |
|---|---|
| Keep erasures in the atlas | It would be saved and sent with every change of the list |
| The atlas has the ID of the last that has ended, and a disk that is behind drops its feeds | It needs a new format, and loses changes if several disks are old. And an old log makes its records again as it is replayed |
| **Each proxy keeps a ledger, and masks what leaves** | Chosen. It works at cluster version 2, and loses no record |

A proxy writes an erasure into its file `erasures` before it says that it has done it. When it starts, it asks all others how far their ledgers go, needs answers from most, and copies what it lacks from the longest.
Those erasures are then done on its own files. The proxy that makes a page masks it, and the one that takes a gift masks that. So a keeper need not know whether its disk is old, which it could not before it has a current atlas.

We first masked by key and version alone. But the API takes any `through_version`, and one that was too high would have hidden the key's later values for good. Nobody knows an absent key's last version, so it cannot be refused.
So an entry covers only the cuts from before it was done, and the changes that are dated before then. That left a way back for a value: an old disk, and clocks that had dated its write beyond the erasure's end.
The premise was wrong: a watch of an absent key tells its last version. So entries [go by versions again](bugs/bug-1930-no-proxy-has-a-note-of-a-wrong-date.md).

A cluster that has never erased anything pays nothing. In others, a start puts one question to every proxy, and that proxy's pages wait for the answers: 2 s if one is silent. Each page is decoded once more.
A full ledger has 16,384 keys, about 2 MB with keys of usual length, and is written whole after each scrub for an erasure.

## Memory: not achieved without a restart
The goal was that no running proxy has the value in its memory. It becomes unreachable, but Go does not zero what it frees, and buffers keep their last contents.

Two marked values, of 26 bytes and of 3 kB, were written to six real proxies with a feed, read from three regions and erased. Then all the proxies' writable memory was searched.
Each row adds to the one before, and all six proxies still had copies in each but the last.

| | Copies |
|---|---|
| Before the erasure | 755 to 862 |
| `erase --wait`, with two collections in the scrub, which empty the pools | 450 |
| `GODEBUG=clobberfree=1`, so that the collector overwrites all that it frees | 283 and 336 |
| Every link between proxies broken and made anew, and a second scrub | 59 |
| A rolling restart, without any of those additions (one value of 28 bytes) | 0 |

I had guessed that freed memory was the problem, and that one switch would end it. It was under two fifths. Most copies were in the live buffers of connections:
crypto/tls decrypts in place, in a buffer that it keeps and does not expose. After the first scrub some were also outside Go's heap, where Pebble has its memory.
The last 59 were not traced one by one. Entries, the log and feeds each have a scratch buffer.

So the promise would take a debugging switch of the runtime, new connections for all peers and watchers twice an hour, and a hook in every reused buffer, also in each that is added later.
Stacks and saved registers would remain. No part of that was kept, since 59 copies betray an address as well as 450 do.

A new process is the only thing that is certain. A proxy could restart itself after each scrub, but 400 of them would then hand over a shelf and drop their watchers every four seconds, during sales too.
So the operator chooses the time: [`erase --wait` restarts them](bugs/bug-1300-erased-values-stay-in-memory.md). That is enough, since no file and no peer brings the value back.
