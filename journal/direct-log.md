# A log that goes straight to the disk

**The problem.** At the usual load an operation causes 0.7 syncs. In a profile with the kernel in it, syncs, Pebble and Go's monitor thread had a fifth of a proxy's time.
Under one `fdatasync` of an appended page, ext4 found a block, wrote the page back, wrote the inode, and flushed. The witness's `pwrite` after it was an ordinary system call, which woke the monitor.

## The options
A small C program wrote 1,000 bytes durably through io_uring, 600 times in each way, in turn, on a busy virtual machine. The figures are the process's processor time for one write.

| | µs |
|---|---|
| appending, through the cache (before) | 191 |
| into room that was zeroed ahead, through the cache | 173 |
| the same, with the witness's write linked to it | 178 |
| into zeroed room, with `O_DIRECT` | 85 |
| **the same, with the witness linked** (chosen) | 111 |
| direct, then a linked `fsync`, then the witness | 172 |
| direct, submitted without a worker, and no witness | 66 |

- **Wrong guess:** that zeroing ahead would be most of it, since it spares the inode. The page cache cost more.
- **Some of the gain only moves.** After a direct write, one of the kernel's own workers sends the flush, and is not charged to the proxy. In the old profile the flush was a tenth of a sync.
- **Without a worker** is cheapest, but the submission then runs on the proxy's one thread, and we did not want a sick disk there.
- **Linking costs 26 µs,** against about 65 for the `pwrite` and the monitor. A mapped witness would cost nothing, but its page faults can block that thread too.
  The link is made only for bytes that end with the next record's number. So the sync that closes an old log cannot make the witness say too much.
- **A log of our own** would also save Pebble's table and its compactions: 25 of 771 µs at the usual load, and 3% at capacity. It needs a new format, and every test of damage anew. It was not built.

No format changed. Pebble already takes zeros for the end of its newest log.

## What it gains, and costs
In profiles of twelve real proxies at a light load, syncs, the log and the monitor together went from 21% of the time to 9%. Those two profiles are from different machines.
A quiet log writes each byte twice, once as a zero. One write in every 256 KiB is that much longer.

The file's size no longer orders a write's sectors, so a power cut may keep any of them. `TestAnySectorsOfTheLastWriteMayBeMissing` tries that, and the test of power cuts now also runs through a model of the ring.
No real power was cut. Before Linux 6.1, and where the file system cannot, the log goes through the cache as before.
