# The holder's other work

On 400 real proxies [the holder of `record-sale`](the-hot-holder.md) took 60 to 75 µs of its thread for a write, and fell behind.
This entry is about the part of that which is outside packages `exec` and `custody`.

**On 200 rented proxies the thread now takes 33 µs of processor time for a write, and is 71% busy. The goal of 60% is missed.**
That is one run of 94effdb1b. The run just before these changes, of 937b7896e, had 45 µs and 90%. Its hosts stole more time, and 94effdb1b has other changes too, so not all of the gain is from here.
Both had the whole sale, but only a tenth of the other load.

## Where the time went
The profile from 400 proxies has 6.39 s of the thread.

| | Share |
|---|---|
| Finding objects, for `exec` and `custody` | 12% |
| Applying its own entries to the committed state | 7% |
| Changing the draft | 7% |
| Following other shelves | 5% |
| Encoding the entry, and Raft's copy of it | 3% |
| Shared reads | 1.5% |
| Setting the alarm | 1% |
| Allocating, in all of these and the rest | 6% |

Watches and the collector's assists were each under 1%. Go's maps spent 12% on the first load from a group, and 7% on the first load of a key. So the thread waits for memory.

## What each change gains
The first two were measured on a machine of 32 cores with nothing else on it: 30 real proxies, 12,000 writes a second, and profiles of 9 s. Its host took 6 to 57 core-seconds of each run.

| Change | Gain by itself |
|---|---|
| **One index** for a state's objects and forwards, with cells of 8 bytes. Forwards of migrations are hashed too while most are visitors', so no visit searches the tree | `State.apply` took 0.80 to 0.92 s in three runs, against 1.20 to 1.26. Lookups gained nothing. The whole thread had 5.6 to 6.0 s against 5.8 to 6.2, which overlap |
| **A swamped holder's loop keeps its thread.** Go had resumed it on any thread after each round, and so with cold caches | 8% of the thread. We switched every 370 ms within a run, and labelled the samples. All six runs gained, by 3 to 14%. Resting by a plain sleep, without the alarm, came afterwards and was not timed |
| **A committed entry is read ahead,** one level of pointers at a time. So are forwards that are looked over | 2.1 and 2.5 µs a visit against 3.6 and 3.8, in `BenchmarkCommitOfVisits` on a busy machine. With the index, it took that part of the rented holder's thread from 0.92 to 0.43 s |

## What failed, or was not built
- **Reading ahead a round's incoming messages** gained nothing on real processes either, and 3% once the thread was kept, which is within the noise. Probably they are still in the shared cache.
  An entry's objects were last touched a commit ago.
- **Giving an object without copying it** would save an allocation in each state. The simulator's checker keeps the object that it saw before a give, and failed at once. Other callers might fail silently, so we kept the copy.
- **Applying or encoding on another thread** was not built. The leader reads the committed state throughout a round, and applying calls back into its schedule and feeds. The two now take 8% and 4%.
- We expected the index to halve the cost of lookups. But a cart's first lookup misses the caches in any table of that size.

## The holder's other roles
The first holder was also its region's hub, and relayed 2,800 frames a second for others. It diverted its clients only while it had a backlog, which diverting helps to end.
Now [the rush itself decides](../internal/core/node/dedication.go). The reads before a sale are enough to move the hub, so the region's shelves announce their objects while there is still time.
Clients go early only if most operations come from other regions. Where a region's own clients are the load, diverting would just move it onto neighbours that are as busy.

Simulated on 160 proxies, with one seed, the holder's death then costs less, since it no longer takes the hub with it. The p99 of the watchers' lag fell from 472 to 299 ms in that phase, and that of the sale's checkouts from 753 to 695.
The newer build had other changes to the holder too.

**Its watchers stay.** They are served by another thread, and the holder used under two of its cores. Ending a stream makes its client say `stale` for up to half a second, though nothing has failed.
On a machine of two cores that choice may be wrong. We did not measure it.

## The watchers' lag
On 400 proxies its p99 was 410 to 1,654 ms. By their metrics, only four proxies ever said `stale`, all in Bangkok, whose machines were starved. The other stales were the clients' own, and a generator was 8.9 s late in the worst phase.
So we suspect the hosts and the generators, and changed nothing in the tree. On 200 rented proxies, 9,000 watchers had 262 to 305 ms, through the kill too. That does not show that 300,000 will.

One run saturated its generators, and reported a median lag of 38 s with no stale. That looked like a broken promise. But the lab booked all of a watcher's stales to her last phase, which had 332,453.
It now counts them when they happen, and reports the oldest state that was shown as live. That run cannot be judged again. With a generator that we starved on purpose, lags reached 15 s, and no live state was older than 1,750 ms.

## The simulator's costs
They stay as they are. With the plan of the last rented run it has the thread 75% busy, against the real 71%. The code has come down to the model.
It still knows nothing of caches or stolen time, so it will not show the next such regression. Its p99 for the sale's checkouts is 341 ms, against the real 389.
