# One thread: waking nobody

## The problem
Four misses had one cause: capacity, overload, 1,000 proxies and a region's loss were all short of CPU. `rounds.md` had found that
system calls and futexes were half of it, tried six small things, and gained 3% each. A profile with the kernel in it
(5 regions of 3, 375 operations a second each, 864 to 937 µs an operation) showed why they had not added up:

| Share of a proxy's CPU, overlapping | |
|---|---|
| switching threads | 30% |
| futexes | 20% |
| Go's monitor thread | 14% |
| the core's `Finish` | 8% |

Each input woke a thread, which woke a second to run the round. Each ordinary system call woke the monitor, and each sync passed
through three goroutines. Removing one of these leaves the others to wake the same threads, so they have to go together.

## The options
- **Our own `epoll` loop**, with HTTP connections as coroutines. It gives the most control, but every handler that may block would
  need a way out, and the limits in `api` would have to be made again. Not built.
- **One processor, and no call that tells the scheduler** (chosen). Go's poller then *is* that loop, and the goroutines stay as they
  are. Clients' sockets use raw calls, as links did. Pebble's log goes through io_uring, as one write with `RWF_DSYNC`.
- **Linux AIO for the sync** is shorter, but the write before it can block, and its CPU would be charged to the kernel and flatter our
  figures. io_uring's workers are threads of the proxy. We found no well-kept library for it, and need only one request at a time.

One processor had been rejected before, because syncs and checkpoints then held up the core. Now syncs hold nothing, and chores borrow
a processor while they last (`lean.BeginChore`). Where io_uring is not allowed, a proxy keeps two.

## The steps
Single runs on 14 cores of a 32-core machine that had other work on the rest. Only neighbouring lines can be compared.

| | 375 a second each: µs | 5,000 a second each: µs | and p99 of `regional_checkout`, floors |
|---|---|---|---|
| before | 864 | 177 | 4.4 |
| one processor, raw calls, io_uring | 554 | 144 | 43.6 |
| and sleeping through the gap between rounds | | 139 | 17.6, and p50 from 1.9 to 2.6 |
| no such sleep; collections as chores; four processors when busy | 554 | 178 | 3.0 |
| two when busy | | 160 | 5.8 |
| and huge pages | 524 | 149 | 3.1 |

- **The collector was the tail.** Go starts a collection as late as it dares, and makes whoever allocates help. On one processor that
  stopped a proxy for hundreds of milliseconds. Now we start it early, with three processors more: from four in all it gets one of its own.
- **Huge pages** came out of `core-costs.md`. Go does not ask for them.
- **The second processor was a trap.** The same 6,000 operations a second took 0.67 cores on one and 0.89 on two, which was enough to
  keep the second, and had the worse p99 too (2.8 against 3.1 floors; the gap between rounds differed as well). It now comes at 0.95 and goes at 0.9.

## On separate machines
20 proxies at the peak's load, old and new in turn (`reports/one-thread`):

| Machines | µs an operation, before | after | p99 in floors, before | after |
|---|---|---|---|---|
| one core | 778, 753, 779 | 522, 534, 547 | 4.59, 3.76, 3.83 | 2.45, 1.92, 2.61 |
| two cores | 891, 850, 844 | 583, 583, 594 | 1.59, 1.84, 2.36 | 2.32, 1.95, 1.82 |

So where cores are short the tail improves, and where they are not it stays within the noise. On an idle 32-core machine it was a
little worse at first: 1.24 and 1.28 floors before, 1.26 to 1.31 after, and regional reads 1.6 to 1.8 ms against 1.7 to 2.5.

## What gained nothing
- **Not collecting at all**, to see whether the collector makes the tail at the peak's load: 1.85 and 2.37 floors on two cores,
  against 1.83 and 1.66 with it. It does not.
- **Sending every entry to every replica** (`--lavish`), now that there is CPU to spare: 2.96, 1.82 and 1.43 floors on two cores against
  1.72, 1.43 and 1.47, and 2.5 to 2.7 against 1.8 to 2.0 on one. The tail is not a slow replica.
- **Asking the kernel for short time slices** (`sched_setattr`): under overload 146 ms with, and 139 without.
- **Profile-guided optimisation:** 149 µs with, and 145 without.
