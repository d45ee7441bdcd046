# The disk: logs in Pebble, large snapshots beside it

Every commit waits for a sync on three proxies, so whatever delays a sync shows in the slowest 1% of checkouts. The data is
odd for Pebble: written once, read only at a start, and deleted within minutes. All figures are from one virtual machine
with 32 cores and a virtio disk, with `GOMAXPROCS=2`, while other work ran on it; trust the differences, not the digits.
Pebble's log has since come to be written through io_uring ([one-thread.md](one-thread.md)).

## Where a snapshot goes
A hot shelf's snapshot can reach 200 MB. We synced 3,000 entries of 1 KB, 0.5 ms apart, with one such checkpoint among
them (two runs each):

| The checkpoint is | p99 of a sync | Longest sync |
|---|---|---|
| absent | 0.6, 0.4 ms | 2.4, 1.0 ms |
| one value in Pebble | 0.4, 1.2 ms | 1,196, 890 ms |
| a file, written and synced whole | 0.5, 6.3 ms | 71, 46 ms |
| **a file, synced after each MiB** | 1.3, 2.9 ms | 6.7, 8.8 ms |

So a snapshot over 32 KiB is a file with a checksum, and Pebble holds only a record that names it. Chunks inside Pebble
were not measured: they would go through the same log and memtables as the entries, and be copied by each compaction.

(Since [the memory budget](memory.md#snapshots), one from another proxy is saved while it arrives, and this is only a fallback.)
A snapshot that is *installed* (`Write.Snapshot`) takes the same road but cannot be in the background: the core hears of
syncs by one serial number, so the other groups' writes wait behind it. That happens only while a replica is rebuilt.

## Pebble's options
`go test ./internal/disk -run - -bench Log -benchtime 60000x`: one sync for five entries of 1 KB, 300 MB in all. Three runs:

| | CPU a sync | Compacted | Most on disk | Most RSS |
|---|---|---|---|---|
| Pebble's defaults | 182, 183, 178 µs | 189 to 195 MB | 29 MB | 35 MB |
| **no compression, row blocks of 64 KiB, L0 threshold 16** | 138, 111, 149 µs | 101 MB | 69 MB | 39 MB |

A first version of the benchmark repeated one short string, and showed no gain at all (126 against 126 µs): compression
had nearly nothing to do. On that data an L0 threshold of 4, 16 and 32 compacted 389, 89 and 38 MB, for at most 36, 58 and
84 MB of disk; memtables of 16 MiB compacted 17 MB but took 187 MB of disk and 20 MB more memory. Their CPU times were
within the noise of each other.

## When a write fails
We expected Pebble to return the error or call its logger's `Fatalf`. A test that fills the disk at each of the first 120
writes in turn showed a third way: when the log is being rotated, Pebble panics with a mutex released, and the runtime dies
of "unlock of unlocked mutex", which no `recover` catches. So Pebble gets a file system whose failed writes report to
the store and never return. A failed sync is never retried anyway, since the kernel may have dropped the pages.

The watchdog counts its own ticks instead of reading a clock. Otherwise a proxy that was paused for 10 s during a sync
would wake up and blame its disk.

## Damage near the log's end
Bugs [5](bugs/bug-05-lost-end-of-log.md), [6](bugs/bug-06-forged-log-records.md), [7](bugs/bug-07-damaged-manifest.md) and [70](bugs/bug-70-first-log.md) later showed that this was not enough.

We had trusted `FormatWALSyncChunks` to tell damage from a torn write: each chunk says how far the log was synced when it was written.
But a flipped bit near the end passed for a tear, and the synced writes after it were dropped. Pebble 2.1.7's source shows two reasons. It
looks for proof only from the next block of 32 KiB on. And its count of synced bytes leaves out the blocks that were flushed full, so
it falls ever further behind.

So that count is of no use to us either. We could have kept our own mark of what is synced, in a second file, at the cost of a second sync.
Instead the store now syncs every record before it begins the next, which was already so for all but the atlas's. Then any record that
begins after a bad one is proof of damage, and `checkTail` looks for one at every byte before Pebble opens the log. The price is some
40 lines that know Pebble's chunk header; `TestDamageBeforeTheLastWriteIsNoTornEnd` fails if that changes. Damage to the very last record
still looks like a tear, as it must.

## Over nine minutes
`fletch-lab run workloads/peak.json --regions 3 --proxies 2 --scale 0.015 --seconds 7` gives each proxy its share of the peak,
375 operations a second. One proxy's data folder, sampled twice a minute, grew to 79 MB in 210 s and then stayed between 78
and 100 MB. The proxies' RSS grew while the receipts built up, and from 390 s on stayed between 168 and 190 MiB.
Runs of an hour came later: `steady` in `reports/one-machine` and `reports/three-runs`.
