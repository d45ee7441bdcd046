# The hot holder on real processes

[A rush](rushes.md) had been shown only in the simulator, whose holder made 18,000 writes a second with its thread 73% busy.
**A real holder made 9,500. After the first changes below it made all 18,000 among 40 proxies, with its thread 94% busy. Among 400 it still makes only 13,000 to 14,800. The goal of 60% is missed.**

| Real processes, 40 proxies, one run each | Writes a second | Thread, µs a write | Sale's checkouts, p99 |
|---|---|---|---|
| rented machines of four cores, 4e26e8ba | 9,500 | 83 | 5,964 ms |
| the same, c2efe947 | 18,000, all that were asked | 47 | 548 ms |
| one machine of 32 cores, 4e26e8ba | about 10,000 | about 55 | 7,364 ms |
| the same, with the first three rows of the next table | about 14,500 | about 47 | 748 ms |

c2efe947 also has huge pages, cheaper shelf tables and faster procedures, so not all of its gain is from this entry.

## Where the time went
The simulator charges for messages and bytes. The real thread mostly waits for memory: a visiting cart was looked up in a dozen tables, about thirty times.
The shares are of the first rented run's profile. No row was timed by itself.

| Change | What it had cost of the thread |
|---|---|
| Messages are encoded by another goroutine | 4%, and waits for the links' mutex that no profile shows |
| A visitor's timers stay out of the schedule for 400 ms | 6%. Behind a backlog the holder also started each visiting expiry a second time |
| Counted users are in a Bloom filter, and an object's uncommitted history is in one table | 4% and 2% |
| A visitor has no queue | about 8%. Every tick sorted those queues and disposed of each cart anew, so a backlog made itself dearer |
| A swamped shelf counts one user in eight, and no visitor | 5%, with the filter |
| Plans, batches and the list of forwards are used again | a quarter of the 9 kB allocated for a write |

**Prefetching failed.** We read each batch of requests, carts and results level by level, so that their misses would overlap. In two pairs of runs, the simulator's own
profile of the holder had 4.0 and 3.7 s without that, and 4.2 and 4.1 with it. The dear misses are in hash tables, which cannot be read ahead.
It was not tried on real processes, where more of the data comes from other cores. The commit is "Fetch a batch of visits into the cache before using them".

## The helper
Its calls took 24 to 34 µs, so the thread gains from it only while plans hold. The second rented run lost 35 plans a second, and its stand-in needed 68 µs a write.

- **Expiries** had no date, so each waited for the time and then ran on the thread. Now they ask as they arrive, and are queued once the voters have answered.
  A date from the cart's shelf would have been simpler, but would have added an assumption to `ctx.now`. The crash guard covers the helper too.
- **A stand-in** planned calls whose cart was on its other shelf. Simulated, 120 misses a second became 3 to 11.
- Calls that were not foreseen go last, those with a receipt are not planned, and a call that seems costly is tried twice, since the helper may have lost its processor.
  We first blamed the stand-in's misses on calls that came past the queue. Queueing those changed 145 to 120, which may be noise.

## Keeping the sale still
Whatever moves a sale leaves a backlog that a nearly full holder needs seconds for. These showed in simulated traces, but for the last.

| What happened | Now |
|---|---|
| After a kill the shelf went to Tokyo, to Osaka, and home: ten seconds of backlog | a stand-in keeps its only rush until that is over |
| At full size the sale moved to Oregon in its 14th second. That gains just the fifth that a move needs, so chance chose the moment. The p99 reached 1.9 s | a swamped shelf needs a gain of three tenths. The price is a steady p99 of 330 ms for all checkouts, where Oregon had 270 |
| One checkout that had chased its objects long enough had the counter brought to it, and the blocks followed | a swamped shelf declines, and the operation comes there. We did not find why it had chased so long |
| A new leader knew no rates, and gave the counter to a neighbour | it inherits the rate of writes, and believes origins about what is hot |
| The carts of the holder's own region stayed with it, and so did 16,600 timers, their reads and their edits | they are only lent |

On 40 simulated proxies, the backlog of a kill now clears in two seconds, and the worst second has a p99 of 792 ms.

Telling every proxy of `record-block`'s move at once did not help: 978 checkouts waited over 250 ms, against 1,005. Most were already under way. That was not kept.

## A crowd at a sale that has sold out
`long-sold-out` jumps from 5,000 to 100,000 calls a second, on 200 simulated proxies. Windows began at 16, and each proxy sent carts to a block until it had seen that block.
Now 1,000 rejections a second make a rush. Where nine requests in ten are rejections, windows begin at 256, and a call on an unseen block is presumed doomed.
Together they took the p99 of the first two seconds from 2,635 to 369 ms, and 38,000 refusals to none. It is 329 ms afterwards. A call that succeeds after all pays a second crossing.

`sold-out` still has 3,200 ms in its first four seconds. It has 17,000 sales left to make when the crowd comes, and nobody can be told "sold out" before they are made.

## The workloads, on 400 simulated proxies
`record-sale` at full size takes half an hour and 50 GB. So this run of 326082a2 had all its load and watchers, but phases of 3, 8, 9, 5 and 1 s, and holds of 8 s. Its history was not checked. Everything was answered.

| p99, ms | Before the sale | Its start | With the kill | Afterwards |
|---|---|---|---|---|
| all checkouts | 210 | 337 | 848 | 337 |
| the sale's | | 438 | 1,095 | 354 |

The goal of 350 is missed narrowly. From South America to Osaka and back takes about 320, and at the start the holder has a queue until it has shed its other objects and clients.
`record-block` has 261 ms at full size, against a goal of 250, and 235 with a tenth of the background. Its steady seconds then have 218: the rest is its move to Stockholm. With processors half as fast, the sale alone made 12,500 writes a second: checkouts were served, and holds piled up.

With ten times the reads, on 200 proxies, all writes were made, at 334 ms.

## On 400 real proxies
One run of 926dbf7d1 served 500,000 operations a second, but its holder took 60 to 75 µs a write, and fell behind. The simulator does not show that.
With 200 origins its parcels are smaller, and every cart is cold. It also had 160 to 190 waiters, whose cause we had not traced. Trying them took 15% of the thread, since each run on a block retried all that block's waiters.
A swamped shelf now goes over a hot object's waiters only every 40 ms, as it always did with a long queue. Each is still tried as soon as its cart comes. Simulated, 64,000 tries became 26,000. [A full holder](a-full-holder.md) has the cause, and later runs.

One run of 48 proxies on a single machine did not serve the sale for 30 s after its holder was killed. The stand-in shared its processors with 300,000 retrying shoppers.
We have no logs of it. The three runs on separate machines got over their kills.

## The next factor of two
The rest of the profile is flat: running and storing 25%, applying the entry again 16%, forwards 11%, taking 7%, giving 8%, encoding the entry 8%, planning 6%.
A visit that passes through the holder without entering its tables, and leaves no forward, would remove about half. That changes the log's format, and recovery relies on forwards.
The simulator's costs were left as they were, so its 78% does not show what has left the thread.
