# Guest calls
**A call on a swamped shelf's hot objects leaves its cart at home.** Only the cart's value travels. One event then takes 38,000 writes
a second on real processes, where 86c36ac3 takes 21,000. The goal was 50,000. It began behind a switch, and [is now the design](guests-by-default.md).
The steps, and why they are safe, are in [package guest](../internal/core/guest/doc.go), and `spec/guests.pml` models them.

## The problem
[A holder's thread](the-hot-holder.md) spent 30 to 41 µs on a write, beside the procedure. Most of that was the cart's: taking it in, its receipts
and timers, logging it twice, giving it back and forgetting it. The procedure took as long again on a helper thread. Both were nearly full,
so relieving either alone gained nothing: a prototype of guests on one thread took 32,000 where visits took 31,000, and on two it took 59,000.
Those figures are of one holder on real cores, among simulated proxies.

## What it gains
`fletch-lab holder` on a quiet machine of 32 cores: 15 proxies in five regions, and four cores for the holder. Each row is **one run**,
of f5bda964 but for a rebase, unless it says otherwise. Every history was right.

| | Writes a second | The holder's thread, for a write |
|---|---|---|
| 86c36ac3 | 20,900 | 43 µs |
| The switch off | 21,600 | |
| **Guests** | **32,200** | 28 µs |
| Guests, with a feed of all keys | 28,200 | |

- With the holder killed at 16,000, the longest checkout took 625 ms, and no backlog was left.
- In the timed simulator, 200 proxies played a sale that used to collapse. Its first backlog was gone by second 17. After the holder's kill
  the worst second's p99 was 830 ms, and two seconds later it was 330 again.
- A sale of one block has not been measured at capacity. Its calls form one chain, so it will gain less.

## Why real processes gain 1.5 times, and the meter said 2
The holder used only 2.0 of its four cores, while its thread was 87 to 95% busy. This is its profile at 30,600 writes a second.

| The thread | Share of it | In the meter |
|---|---|---|
| Runs procedures itself, since the next result is not ready | 29% | yes |
| Waits for a worker's result | 9% | yes |
| Admits guests, and makes their replies and statistics | 29% | yes |
| Calls of carts whose home is the holder itself, which run the old way | 17% | hardly: 1 cart in 200, where here it has 1 in 15 |
| Following other shelves, Raft, and the shell | 17% | in part |

1. **A small bed gives the holder other work.** It is also a home and a follower. That is a third of its thread.
2. **Checkouts form a chain,** through the event's counter, and the thread takes results in order. So it runs or awaits most of that chain,
   and makes replies only in between. The workers computed for a third as long as the thread was busy.
3. **The bed is nearly full.** Its other 28 cores were 75 to 83% busy, so it ends near 42,000 whatever the holder does.
   Homes spend a fifth of their threads on [guessing rejections](early-rejections.md).

| Roofline, by that profile | Writes a second |
|---|---|
| The thread as it is | 33,000 |
| This bed's other cores | 42,000 |
| The thread, if it ran no procedure and awaited none | 53,000 |
| The counter's chain, on a core of its own (its share is estimated) | 125,000 |
| Four cores, at 66 µs for the whole process | 60,000 |

A round waits for its batch, so it lasts as long as the chain, whoever runs that. The next steps are to let a batch run while the thread
admits the next and answers the last, and to measure on a bed of several machines.

## The options
| For | Chosen | What lost, and why |
|---|---|---|
| The order of a lane | Parties are numbered, and served once each, in any order | Strict order needs a lane for each priority, or a checkout waits behind holds. One lost message also stops all that follow |
| What a home logs | Only the pins. A new leader recalls its parties, and the clients' proxies send the calls again | Logging the calls lets a new leader go on, but stores each on five disks, and sends a call that kills its host for ever |
| Backups | A home's part waits for the parties that were out at its marker, and takes their objects as they come back | Pausing guests halves a sale's capacity during each backup. Applying replies in the merge puts the protocol into whatever reads a backup |
| Feeds | The host publishes all of a call's writes, the cart's too | Declining fed keys turns guests off in any real shop. If each side published its own, one call would be two records |
| A lost host | Its homes put their pinned objects into a parcel that is never sent, which the recovery knows how to revive and report | A second kind of loss, with its own plan and report |
| When to invite | From 6,000 operations a second, or 1,500 with a backlog, until the load halves | Always: each home then commits for itself, which cost the prototype 38% more processor time on 200 nearly idle proxies |

These were judged by reasoning and by the model. Only the chosen ones were built.

A host declines a call that uses `ctx.need`, deletes, is costly, or lacks an object. A home sends no guest with a value over 4 KiB.
Such calls visit, as before.

## What the simulator found
- A later write in the same entry replaced a reply's write to the cart, in the log's compact form.
- A declined guest's cart left by an express parcel before the end of its pin had committed.
- A listing's census counted a pinned stub as absent, though its guest had created it.

Since then 4,257 seeds have run with guests, and two failed, both by the simulator's fault. A check of backups had forgotten that a follow-up
that is rejected early may be on either side of its hot object's cut. And an ambush sprang after the faults had stopped.

## In turn with 86c36ac3
`fletch-lab holder` at 107e07dc, on a quiet machine of 32 cores, with every history checked. It has the cheaper procedures and all other changes too.

| | Writes a second | The holder's thread, µs a write | Its process, µs |
|---|---|---|---|
| 86c36ac3 | 20,451; 20,953; 21,010 | 43 to 47 | 109 to 121 |
| with guests | 37,841; 37,662; 40,778 | 20 to 23 | 51 to 57 |

That is 1.8 times, where 2.2 and 50,000 were asked. Each figure is the highest step that held. In the last run with guests a step of 38,180 had not, and in two of the others one of about 19,400.

## Somebody else's attempts
For half an hour, ten real proxies played a sale with a feed, watchers, a backup and its restore. The thresholds were lowered so that 600 operations a second invited guests.
Each run drew six faults among kills, pauses, cuts, stutters, old and empty disks, and leaves. All 17 histories were right, with 7,000 to 27,000 guests at each run's busiest proxy.
Reading the code found the census's fault above. Nine of the audit's scenarios found no wrong answer either, but made few guests or none.

A second tester, who had not written them either, spent 40 minutes before they became the default, and found no wrong answer. [The audit](../audit/promises/README.md) got a sale for that, in which others
read, write, delete, watch and list the carts whose guests are out. A build that invites from 30 operations a second played it through the audit's own scenarios.

| Tried, on 6 to 15 real proxies | |
|---|---|
| 17 kinds of fault, with whole restarts, old and empty disks, cuts one way and lost regions. Leaves, retirements, a drain, feeds and their gaps, backups in bad weather, a restore, a salvage, an upgrade from 86c36ac3 | 80,000 guests by the metrics, and every record was right |
| Eight recoveries, of the host or of a home, half of them without its holder | the carts added up to the event exactly, each time |
| An erasure of pinned carts. Deploys, rollbacks and revocations in bad weather. Memory filled until large writes were refused | right. But at 70% of memory no guests were invited, which has been changed |
| Six faults with a backup before each, at the real thresholds | right |

Two bugs were planted to test the testing. That in a backup's part was found at once. That in `Supersede` was missed by the first four recoveries, since a holder that survives still logs the replies
that reach it. The scenarios now cut those off first, and find it. They are kept as `guests*`. Full memory was not reached.
The faults, churn, feeds and backups were then played again on what came with the default: calls that find their keys, and batches that span rounds. Some 67,000 more guests gave no wrong answer.
