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

## What is not achieved
Memory. The value becomes unreachable, but Go does not zero what it frees, and scratch buffers keep their last contents. No test looks at a core dump, and the manual does not promise it.
