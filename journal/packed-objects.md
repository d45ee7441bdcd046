# Idle objects are packed

## The problem
The aim was to halve the memory for each replica of an object, which at Halden has 220 bytes of value on average. **It was missed: memory fell by a
quarter to two fifths,** and that costs up to 5% of a proxy's CPU.

## Where the bytes were
`go test -C lab ./costs -bench Memory -benchtime 1x` gives 15 real cores the objects and the traffic that each has at the peak, for ten minutes.
The figures are the growth of the live heap, in bytes for each replica. They repeat to about 1%. The first column had the same file, with older imports.

| | `423eff5` | Just before (`5d1f8de`) | Now |
|---|---|---|---|
| after one minute | 1,496 | 1,649 | 911 |
| after ten | 2,602 | 2,764 | 1,768 |
| the same with the gaps in the heap's pages, under Go's default collector | 5,220 | 5,497 | 3,503 |
| **After ten minutes, estimated from a heap profile** | | | |
| receipts, of which an object has nearly nine | | 1,280 | 860 |
| the object, its key and value, and the map that finds it | | 500 | 400 |
| Raft's recent log | | 510 | 220 |
| its bucket's entry | | 85 | 30 |
| arrows, and the holder's record of its use | | 70 | 70 |
| the rest, mostly room that bursts have left in maps and buffers | | 320 | 190 |

**Wrong guess: the objects are the memory.** Under traffic they are a fifth of it. Nearly half is receipts, and the log took as much as the objects.

## What we chose
- **An idle object is one string,** its encoding ([objects.go](../internal/core/shelf/objects.go)). It was four allocations, and one more for each receipt. It is
  unpacked at its next use, without copying its value. Each replica decides this for itself, so no format changed, and the digest of 150 simulated runs stayed the same.
  The simulator's checker never packs, and compares its state with the replicas'.
- **A directory is pages of bytes,** and not a B-tree of strings.
- **A follower keeps five seconds of applied log,** and not 3 MiB. It needs that only if it comes to lead. A leader keeps as much as before.
- **A large heap is collected when it has grown by a fifth to a half,** by how much of it has pointers. It was always a half.

Drafts and snapshots share the strings. So for a shelf of 500,000 objects, a snapshot stops the core for 11 ms where it took 98, and a new leader's draft
takes 300 ms where it took 640 (`BenchmarkWholeState`, on a busy machine). Encoding the snapshot, which is in the background, went from 480 to 670 ms.
A backup's part is captured in the same way.

The budget now counts 200 bytes for an object and 56 for a receipt, where it counted 400 and 80. At the peak it comes to 95% of the live heap, and came to 86%.
With 512 MiB, a minute of `fill-tiny` or of `fill-small` took a proxy to 426.

## Real processes
Five proxies, each with a replica of every object: `fletch-lab run workloads/peak.json --regions 5 --proxies 1 --rate 1875 --scale S`, soon after the loading.

| The median proxy's resident MiB | `423eff5` | Now |
|---|---|---|
| 100,000 objects | 166 | 168 |
| 600,000 | 545 | 384 |
| 1,500,000 | 1,083; 1,086 | 809; 799 |

A small proxy gains nothing here, because the collector is given at least 48 MiB of room, and the program and the log's buffers take as much again.
With 600,000 the live heap was 440 bytes a replica: 245 in strings, 73 in the map of them, 37 in directories, and 35 in the holders' records of use.
A table of our own in place of Go's map might save 45, and has not been tried.

## What it costs
- **At the peak** the cores take about 10 µs more for an operation in the benchmark, 111 against 101. In a real proxy's profile, packing and unpacking are 5%.
- **At capacity** (5 regions of 3, 70,000 a second, in turn on a quiet machine) an operation took 159, 156, 166 and 155 µs before, and 167, 163, 163 and 153 after.
- **A simulated failover** was about 15 ms longer in four seeds, and 180 in one: see [the last table](#faults).

## What lost
**Packing whatever has been idle for a second** (`37cafe3`) took 6% of a full proxy's CPU, since it soon unpacked nearly all of it. Now a replica looks at only
1,280 objects a second, unless over 16,384 are unpacked. Part of that cost was `msgp.UnsafeBytes`, which in spite of its name copies.

**Compressing long strings with S2** (`c5c9719`, reverted) gave 1,456 bytes and 125 µs, against 1,760 and 111. That is still not half, and the benchmark's IDs
compress better than real ones. An eighth of the core's CPU is worth more than 7 MB of a proxy.

**Followers that only keep the log** would halve it: with two states in place of five, three fifths of everything but the log goes. We priced this, and did not build it.
- Applying entries is only 3% of a real proxy at the peak, and 7% at capacity. Some of that would come back, as a log must still be cut short, and only a state can replace it.
  Either the follower replays the log after all, or the leader sends it a snapshot across regions at each checkpoint.
- When a region is lost, its shelves' successors have no state. Restoring one takes 1.4 µs an object, and then there is up to 15 MiB of log and the state's size again to replay.
  At Halden's size we estimate a few tenths of a second, on a stall that is already the longest. For a shelf of a million objects it is seconds.
- Those states then need their memory all at once. A budget that keeps room for them has saved nothing, and one that does not fails on the worst day.
- A backup's parts, a recovery's frozen replicas and permits all rely on every replica's having a state.

**Followers that apply late,** from a log in memory, keep the log beside the state. That is more memory, for the same work.

What is left is mostly owed: five copies of the values, and of five minutes of outcomes. A shorter `--receipts` saves in proportion.

## Ten minutes of peak
[ten-minutes.json](../lab/plans/ten-minutes.json) is the peak in ten phases of a minute. These rehearsals have each proxy's objects and load as at 400, and every answer was checked.
Everything that grows stops growing after the sixth minute, once receipts expire. It has not been run on 400.

| Minute | 1 | 3 | 5 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|
| **Simulated, 8 regions of 5** | | | | | | | |
| all checkouts, p99 in ms | 179.8 | 179.6 | 179.7 | 179.6 | 179.7 | 179.8 | 179.6 |
| the median proxy's data, in MiB | 20.2 | 30.4 | 40.5 | 41.4 | 41.4 | 41.5 | 41.5 |
| wide-area bytes an operation | 538 | 800 | 1,049 | 1,161 | 1,151 | 1,162 | 1,163 |
| **Real, 5 regions of 3, on a crowded machine** | | | | | | | |
| all checkouts, p99 in ms | 312 | 177 | 177 | 178 | 179 | 177 | 177 |
| the median proxy's resident MiB | 127 | 149 | 160 | 174 | 175 | 173 | 176 |
| its disk, in MiB | 43 | 77 | 89 | 93 | 89 | 101 | 93 |
| the fullest disk | 50 | 95 | 124 | 151 | 141 | 132 | 157 |

Disks rise and fall with checkpoints. **Runs of one minute understate the wide-area bytes by half,** and the model's CPU by a tenth, because a cart that moves carries its receipts.

## Faults
Simulated on 8 regions of 5 at `--scale .1`, at `adef2c8`, and with these changes and `25d20d6` (traces) added to it.

| | Before | After |
|---|---|---|
| `holder-loss`, the longest stall in ms, by seed | 1,207; 1,197; 1,200; 1,191; 1,196 | 1,390; 1,212; 1,214; 1,213; 1,209 |
| `flapping-region`: the longest stall; MB of snapshots | 2,031; 183 | 2,173; 180 |
| `region-loss`, the same | 2,150; 124 | 2,127; 106 |

So the followers' shorter logs brought no more snapshots. None was sent during the stall of 1,390 ms, and we have not found why it or the others were longer.
The model charges an election by the bytes that the budget counts, so it does not measure the real drafts.
