# Batches between rounds

**One event takes 47,000 writes a second, 2.2 times what 86c36ac3 does. The goal of 50,000 is missed.** With [guests](guest-calls.md) it took 38,000 to 41,000,
and its holder's thread was full while two of its four cores were half idle.

## Where the time went
These are profiles of 8 s from `fletch-lab holder`, on a quiet machine of 32 cores, one for each column. *Before* is cc0da9d5 with guests, and *after* is 6b38aefa0.
The host took time from the machine in the first and the last, so trust their shares, and not their rates. *Reads* has the record sale's 2.3 reads for each of 18,000 writes, but no watchers.

| Share of the serial thread | Event, before | One block, before | Reads, before | Event, after | Floor, µs a write (reasoned) |
|---|---|---|---|---|---|
| Runs or awaits guests' procedures | 32% | 45% | 35% | 25% | 0 |
| Admits guests, encodes replies, counts statistics | 17% | 16% | 18% | 17% | 1.5 |
| Calls and expiries of carts whose home is the holder, 1 in 15 here | 23% | 16% | 18% | 32% | 0 in a large cluster |
| Applies entries, mostly other shelves' | 7% | 7% | 7% | 8% | 0.3 |
| Raft, messages, ticks and reads | 20% | 17% | 22% | 18% | 1 |
| **All, µs a write, in undisturbed runs** | **22 to 26** | **24 to 29** | **33** | **17 to 19** | **3** |

| The other cores, µs a write | Before | After | Floor (reasoned) |
|---|---|---|---|
| Workers | 13, of which 2 spinning | 12 | 7, as in a tight loop |
| Speculation's helper | 6 | 0 | 0 |
| Sockets, decoding and TLS | 7 | 4, and 3 for compression | 3 |
| Snapshots and the log | 3 | 3 | 1 |
| The collector | 4 | 3 | 1 |
| **The whole process** | **58 to 62** | **49 to 52** | **15** |

On rented machines, the holder of a record sale with 20,000 watchers had the same shape: 34% procedures, and 23% the rest of guests. Reads and watchers were a few percent.

## The options
| | |
|---|---|
| start a batch early in a round, and finish it late in the same | It hides only the log and the tick, about a seventh of the thread |
| **start it late in one round, and finish it early in the next** | Chosen. It also hides proposing, sending, receiving, and the rest between rounds. It costs up to 1 ms, so only a swamped proxy does it |
| let the holder's own calls join the batch | [Built once](batches.md#the-holders-own-calls-in-batches-committed-and-taken-out). It is a second way to run a call, for a share that is small in a real cluster |

Only the chosen one was built. One rule makes it safe: a batch has no effect until it is finished, and it runs again unless its objects, and all else that admitted it, are unchanged.
For speed alone, the work queue holds requests until then. With that hold taken out, 298 of about 7,200 such batches in 84 seeds had to run again, and every history was right. With it, 957 seeds passed.

**Homes guess less.** A sale's expiries are mostly rejected, which switched on [early rejections](early-rejections.md), so each hold and checkout ran at its home first. That was a fifth of a home's thread.
After 64 calls of a procedure in a row have passed, a home now tries one in 16. A sell-out may so be noticed 32 calls later at each home.

## What it gains
Both versions ran in turn, with new seeds. The steps are 8% apart, and each figure is the best that held.

| Writes a second | 86c36ac3 | 6b38aefa0 |
|---|---|---|
| One event | 19,955; 21,142; 21,545 | 46,566†; 46,978; 46,945 |
| The most served in any step | 21,159; 21,637; 21,727 | 46,566†; 51,846; 50,685 |
| One block, one run | | 43,185 |
| With a feed of all keys, one run. Its lag was at most 1.6 s | | 38,934 |
| The holder is killed at 25,000, one run | | the longest checkout took 686 ms, and no backlog was left |

† Its history was not checked, since a limit of 100 s ended the run. Its host was busy, and at 55,000 offered it served only 26,000. All other histories were right.

These figures include [the end of speculation](guests-by-default.md), and compression. **Neither change here was timed by itself.** At 25,000 the thread still takes 27 µs a write, about as much as before.

Runs of one block had seemed to hang. They did not: after any play, the lab asked about each of 380,000 expiries, 512 at a time and across oceans. It now asks 2,048 at a time, and a run takes 80 s.

## One block, a feed and a kill, three times each
These ran later, in turn, with new seeds. All 18 histories were right. The newer lab played both, with `--blocks 1 --rate 39000`, `--feed --rate 35000` and `--kill --rate 25000`. The searches of 86c36ac3 began at 17,500.

| | Goal | 86c36ac3 | 4d7db953 |
|---|---|---|---|
| One block, the best step that held | 35,000 | 17,439; 17,326; 17,648 | **none**; 39,026; 45,162 |
| The most served in any step | | 18,792; 18,775; 19,433 | 27,247; 43,013; 45,162 |
| With a feed, the best step that held | 40,000 | none; 17,515; 18,708 | **none; 37,205; 34,928** |
| The most served in any step | | 10,882; 18,488; 18,989 | 16,466; 37,205; 36,807 |
| The feed's longest lag, s | | 2.7; 1.0; 0.9 | 6.6; 2.3; 1.7 |
| The longest checkout after the kill, s | 2 | never answered; 5.6; 16.2 | 0.80; 0.74; 0.68 |
| Seconds until no backlog was left | 5 | not within the 9 that were played | 1; 1; 0 |
| Processors' seconds that the host withheld from all three plays | | 1,434; 273; 132 | 974; 260; 62 |

**The feed misses its goal,** and both runs that held are below the single run above. The first pair met a very busy host, and no lower rate was tried there.
25,000 is more than 86c36ac3 can serve, so it was behind before the kill. Its column says little of its failover.

## What stands in the way
- **The bed.** At 50,600 offered, 96% are served, where a step needs 97%. The thread is then 88% busy, and the other 28 cores 81%. A third of the thread is the holder's own carts, which 400 proxies would spread out.
- **A quarter of the thread still runs or awaits procedures.** The workers rest while it serves its own calls. They also share three processors with snapshots, compression, sockets and the collector.
- **Four cores end at 80,000,** at 50 µs a write.

## Large values and other shops
On a busy machine the storefront's checkout takes 7.5 µs, the tutorial's 10, and the lab's 6 to 7.5. Nothing was tuned to them.
The interpreter's pools of dicts and strings went, since these calls take as long without. A signature's check of a small dict takes 1.6 µs more.

One change to a value of 189 KB still takes 0.7 to 0.8 ms. That is costly, so it gets a quarter of the thread, which makes the 312 calls a second that [were measured](the-shortcuts-own-values.md).
Reading is 77% of it, and no function has over 12%. Skipping untouched members would need most of that work too, to find repeated keys. It was not built.

The timed simulator's costs were not refitted. It still has a round wait for the batch that it starts.
