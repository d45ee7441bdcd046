# A front log: one sync in place of two

## The problem
Since [bug 1194](bugs/bug-1194-a-lost-end-passes-for-an-old-disk.md), each record took two syncs in a row: the log's, and then that of its count in `store/synced`. A checkout waits for two records in turn, at a voter and then at a witness.
On 40 real proxies of one machine the disk got 54,000 requests a second for 15,000 operations. On [400 proxies](runs/where-the-time-goes.md), a sync was under way at each for 80% of the time, so most records also waited for the one before.

The floor is one write and one flush, which is what 4fe11fcb paid. The second file was there for one reason: a log that has lost its end looks like one whose last write was torn.

## The options
| Option | Result |
|---|---|
| Write the count as a whole block, with `O_DIRECT` | Kept. See [an ordinary day](an-ordinary-day.md) |
| Begin direct writes without one of io_uring's workers | Kept. [We had feared](direct-log.md) a sick disk on the proxy's one thread. But the kernel first tries without waiting, and turns to a worker if that fails |
| Sync both files at once, with a copy of the record beside the count | A prototype saved 10, 10 and 9%, against 7, 5 and 5 for the direct count. But a damaged copy and a lost record together look like a torn write |
| Sync the count later | Not built. A lost end would then go unnoticed for that long |
| A file for marks alone | Not built. It halves only the witness's sync, and the logs' delayed writes could no longer ride with those |
| **A log of fixed size, with a checksum in each sector** | Chosen |

An appended log cannot tell, because both losses leave zeros or nothing. In a ring of valid sectors, a power cut leaves *old valid* ones, and damage leaves invalid ones. So one file says both what was written and that it is whole.
It has 256 KiB, and lies behind the count in `store/synced`, whose copies [are noticed already](a-copy-knows.md). Pebble takes in up to 64 records as one, by the old two syncs. So do snapshots, atlases and records of over 32 KiB.

## What it gains by itself
Two clusters of nine real proxies ran side by side on four cores of a busy machine, once: 1,124 µs an operation without it, and 1,031 with it.
In profiles, the log's share went from 13.1% to 8.4%. Pebble's part of that fell from 9.8 to 2.1.

Most syncs of an ordinary day are for a mark, and the table of 400 shelves has 8 kB, which would fill the front log three times as fast. So between whole tables only the changed marks are written. A padded table had cost 2 to 3%. We did not time the cure.

## What it costs
- Small records are written twice, and one sync in 64 carries up to 256 KiB.
- A sector must be written whole or not at all. The count needed that already.
- **A disk that reports a write as synced, and then has the old sectors, is an old disk.** If that is the very last write, nothing on it can tell. Before, it had to forget two writes for that. Any earlier one is missed at the start.
- Below cluster version 4 there is none, since 86c36ac3 would not replay it.

The audit's `power-cuts` and `damaged-disks` held, once each. No real power was cut. `TestNoPowerCutStopsTheStart` now goes through the front log, and `TestATornRecordInTheFrontLogIsWholeOrAbsent` tears it by sectors.
That test shows why a torn record's number is never used again: its sectors would complete the next torn one.
