# Rounds: what the shell around the core costs

*Later, `one-thread.md` overturned the choice of two processors, and `overload.md` widened the gap between rounds.*

The first run of the whole system (`peak.json`, 5 regions of 3, 350 operations a second at each proxy) took 1,066 µs of CPU
an operation. In a profile, system calls and futexes were over half of it. Counting showed why: at that load nothing is
batched, and an operation brings 6.5 rounds, 5.4 messages and 1.5 syncs, each of which wakes a thread.

All figures are from one 32-core virtual machine with a load average of 35 to 75 from other work. Only variants on the same
line or in the same column ran at the same time, and only they can be compared: the same program cost 937 µs in one minute
and 1,204 in the next. Waits are those of `regional_checkout`.

## At an ordinary load (3 regions of 3, 350 a second each)
| Change | µs an operation, without and with | Kept |
|---|---|---|
| raw system calls for the clock and the timer | 988, 962 | yes |
| whoever brings an input runs the round itself, instead of waking the loop | 962, 932 | no |
| on top of that, at least 2 ms between syncs | 1,054, 1,017 | no |
| raw system calls on clients' sockets | 937, 904 and 1,204, 1,188 | no |
| `GOMAXPROCS=1` instead of 2 | 962, 794 and 937, 802 and 1,204, 968 | no |
| `GOMAXPROCS=8` instead of 2 (which had the second change) | 1,054, 1,234 | no |
| `GOGC=100` instead of our steering | 937, 923 and 1,204, 1,201 | no |

We expected most from running rounds in place. It saved 3%, and would have run the core on clients' stacks.

One processor saves 14 to 20%, but the core then waits for Go to take it away from a sync or a checkpoint. The p99 rose in
all three pairs (45 to 64, 38 to 43, 27 to 29 ms), and at 3,000 operations a second from 122 to 326 ms. The slowest 1% comes
first, so the default is 2; the environment overrides it.

Steering the collector bought nothing here, for 20 MiB. At 4,000 operations a second the CPU was again equal and the p99
62 against 81 ms, in one pair. It stays for that and for its other end: a large heap grows by half, instead of doubling.

A Go timer of 0.2 to 2.2 ms was late by 531 µs at the median and 1,082 at p99; a timerfd by 45 and 162.

## At a heavy load (3 regions of 2, 4,000 a second each)
A proxy with two processors is not yet saturated here, so it still batches little. A least time between rounds makes it:

| Between rounds | µs an operation | p50 | µs an operation | p50 |
|---|---|---|---|---|
| nothing | 262 | 25.6 ms | 228 | 27.3 ms |
| 2 ms | 196 | 32.0 ms | 168 | 36.4 ms |
| 4 ms | 168 | 38.8 ms | 144 | 46.4 ms |

(In a third set all three variants stalled for about 10 s at once; we did not find out why, and suspect the machine.)

Waiting is only worth it where cores are short. So the gap is nothing up to 1,500 requests a second, four times a proxy's
share of the peak, and grows to 2 ms at 4,000. What remains is spread thin: with a gap of 2 ms, 35% of the CPU is in
rounds, 21% in HTTP, 9% in Go's monitor thread, 6% in the log's writes and syncs, and 4% in the collector's workers.
