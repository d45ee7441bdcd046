# What the simulator draws, and what it checks

**The problem.** Faults on real processes meet a move's few milliseconds by luck, and never twice. We wanted seeds that
replay exactly, cost about a quarter of a second, and fail at the step that is wrong.

**Three checks, from early to late.** A *witness* sees every entry that any replica applies. It keeps its own copy of each
shelf and one current state for each key, and stops the run at the commit that breaks that. Then everything must finish
and the cluster must settle. Last, the clients' history goes to the same checker as a real run's.

**Unknown outcomes.** Many simulated clients give up after one attempt, since only that tests "refused". With so many
unknown writes the checker's search gave up on seeds without any fault ("undecided").
- Telling it the outcomes that the logs have left 1 of 200 seeds undecided, and then 3 of 150 with faults.
- Dating each such write by its first commit accused the core of a stale read that was none: a leader with a slow disk
  applies an entry after its followers do, and until then nobody can see it. Following who leads would have cured that, at
  the price of a hundred lines.
- We chose to give the checker the order of commits as a hint. It only orders guesses, so no verdict depends on it.

**Faults.** Each seed enables a random few of the kinds, so that each gets its turn in depth. Half of all *ambushes* wait
for a message of a move; the others draw evenly among all kinds of message seen so far, which favours the rare ones.

**Faults that last.** At first all faults ended before anything had to finish. The core then passed 2,892 of 2,893 seeds,
while a region with stopped disks wedged its shelves in 17 of 30 runs: nothing asked it to work around a fault. Now three
seeds in ten end with a *handicap* that stays. The longest wait under one, as median and worst of 30 small clusters with
default timers, in simulated seconds:

| Handicap | One proxy, before | after | A region, before | after |
|---|---|---|---|---|
| crashed | 1.3, 2.6 | 1.3, 2.5 | 1.7, 3.3 | 1.8, 4.0 |
| deaf | 3.0, 19.4 | 2.8, 4.0 | 3.5, 56.4 | 3.5, 4.4 |
| stuck disk | 1.4, 3.3 | 1.2, 2.1 | 17 never | 2.9, 4.7 |
| sends 2 s late | 1.4, 6.0 | 1.3, 4.7 | 1.8, 13.9 | 1.8, 9.2 |

**Bounds.** The faults keep to what is promised: one lost or stale disk at a time, or a region of a whole cluster with no
restart until it is whole again. One case was found to lie outside. With three replicas, a disk from before it had a group
is a lost replica, and if another then restarts the group is stranded. Letting an empty replica vote would cure that, but
one that was rightly erased could then help an old configuration to a quorum. Such a seed still runs and must give right
answers; it is only excused from finishing, and only if the atlas names a stranded shelf.

**Overload.** Rounds took no time for their inputs, so no holder ever lagged, and rationing was never reached. One seed in fifty
now has a *rush* of 2,000 to 4,000 writes to one key in 2 s, and each input adds 0.5 to 2 ms to its round. A round is capped at
50 ms, so this tests the rule and not the capacity: we expected that without a cap the backlog would cost leases before the
object counted as hot, and did not try it. Of 80 such seeds, 38 refused attempts for want of credit, and none of those was
under `pull`. They cost about 3 s each, which is why they are rare.

**Couriers.** A courier knows of a commit half a round trip before its holder, and what it is told is nearly always true by the
time it matters. So we broke each of its rules, and ran the 143 of seeds 1 to 500 that use couriers in a cluster of at most 40. Only one
breakage was caught often. We had feared most for that one, the stale read, but clients that delete a key and look for it met it already.
Three things were then added, and no plan lost anything:
- Each entry must be on a majority of disks, in two regions, when anyone first applies it. No ordinary parcel may leave before that.
- The fault *waylay* waits for a pouch. It then deafens the holder, or keeps its entries from most replicas.
- *Chasers* read a write the instant that it is answered, at its holder and its last giver, and list a name that has just been made.

| Broken so that | Seeds that failed, before | after |
|---|---|---|
| a courier is entrusted before the rest of its quorum has the entry | 0 | 79 |
| a voter is counted twice | 0 | 17 |
| a courier decides for an earlier leader | 1 | 10 |
| a courier does not wait for its disk | 1 | 107 |
| a holder reads behind its courier | 47 | 97 |
| a giver reads what has left by courier | 0 | 21 |
| a holder lists names behind its courier | 0 | 9 |
| a knot does not merge, forgets what was told of it, or is not told of by a parcel | not yet written | 12, 11, 20 |
| an unsure acknowledgement counts, or an unsure courier decides | 0, 0 | 0, 0 |
| a courier decides while the voters change | 0 | 0 |
| a holder searches its archive behind its courier | 0 | 0 |

The last four need a second rare event in the same instant, and rest on their own tests. The two about unsure replicas are also in
`spec/rejoin.pml`.

**Cost.** Messages go by pointer, and through the wire format in one seed of ten. The first 40 seeds took 0.39 s each on a
busy machine, before handicaps were added: more than we wanted. Four fifths of that is inside the core's rounds, with no
part standing out.

**The long run.** Two of 66,000 seeds failed at `d193214`, for one reason (`journal/early-bugs.md`). With that mended, the code of `ee89df8` passed
100,211 different seeds and failed none: ranges from 1, 40,100,000, 50,000,000, 60,000,000, 61,000,000 and 605,126,768,948, most of them ended by `--for`.
That was before [couriers](couriers.md). With them, 20,314 seeds passed at `e38556a` and 14,562 at `dcbb684`. At `413de01`, 11,464 passed and one
did not finish: a rush under `pull` at 400 proxies, which uses no couriers. With that [mended](pull.md), 21,284 seeds passed at `9d020be`. The core
then changed once more, for [leaves](leaving.md), and 101,000 passed and none failed: 60,000 from 90,000,000 at `8dbff00`, and 41,000 from
91,000,000 at `ec5360e`, whose core differs only in the name of a constant.

## What 100,000 clean seeds did not show
A review of `423eff5` then found a lost write, and several ways to be stuck for good, all with faults that no seed drew. Only a fifth of
the seeds ran the shipped settings, and even those had short timers. A clean campaign says nothing about what it never generates.

**One kind of message.** A cut stops every protocol at once, and random loss stops none for long. The worst bug needed a proxy that was
current in all but its atlas. So faults now lose or hold back one kind of message, for seconds. The first draft listed the kinds by hand, and so
lacked 15 of 34. They are now drawn from `wire.Kinds` and Raft's own list. Most kinds are never sent in a given run, so a draw that has not been seen
is drawn again, twice at most. Very late copies go by the same thought: the *n*th message of a step is copied with a chance of 3/*n* or 30/*n*, which
favours the rare ones.

**Shipped settings.** Three seeds in four run `atlas.DefaultSettings`, timers included, and a test counts them. We feared that a
minute's wait for each dead proxy would double the cost, but an idle cluster is cheap. Receipts of five minutes would never expire in a run
of twenty seconds, so some IDs are dated nearly five minutes back. An answer is judged by the date in its own ID, and the slack for that is still 2 s.

**A generator is not enough.** Each known bug was put to the new seeds before its fix. Three were at first found seldom or never:

| Bug | At first | What was changed | Then | Seeds |
|---|---|---|---|---|
| a voter erases its replica | 1 of 3,000, as a listing that never ended | the witness stops at the erasure, and does not wait for a second fault to make it matter | 7 of 1,500 | 21, 169, 479, 606 |
| a late `Leave` evicts a new proxy | 0 of 3,000 | see below | 18 of 1,500 | 59, 135, 263, 330 |
| an ID from the future runs again after `recover` | 0 of 120 recoveries | the witness stops at a revival that has no trace of some receipt, and does not wait for a retry | 3 of 400 recoveries | 102, 157; in flux 158 |
| objects are unwritable after wrong clocks | 14 of 800 | | 25 of 1,500 | 32, 83, 92, 113 |
| a retry after a rename gets 404 | 77 of 800 | | 143 of 1,500 | 10, 11, 23, 29 |
| a restart after a region's loss stops groups for good | 16 of 800, in 6 of them the atlas | | 27 of 1,500 | 18, 47; the atlas in 138, 202, 203 |

Those are the seeds of the simulator of `807258e`, with restarts during disasters switched on, against the core from before `3c3dd86`; the recoveries ran on `3c3dd86`.
Plans have changed since, so the stories in `test/story` are what reproduces them.

For the late `Leave` we guessed twice that the copies came at the wrong time, and sent more. The true reason was duller: the fault waited for the old
proxy to exit before it reused the name, and in the simulator a removed proxy is seldom told. Nothing had ever been replaced. Look at a trace before tuning.

A disaster waits for a whole cluster, which a storm seldom has. So 7% of the seeds begin with one. Others dwell on moving voters (3%), on reused names (2%)
and on values of 256 KiB (1%).

**What wrong clocks excuse.** One wrong clock excuses nothing. While several may be a majority, and for 5 s after any message from that time has arrived, an ID may be refused or too old. Afterwards
every object, and a fresh name in its bucket, must take any ID dated after those that clients had already used. Two exceptions are the product's
own limits. Dates that wrong clocks gave to IDs get 410 when they truly come. And an object remembers only four ranges of such dates, so after more
than three different errors the dates in between may get 410 too. One seed had an object shut from 73 s to 832 s in that way.

**Deploys.** Each edition of the module computes something else and names itself in its outcome. The checker replays a call with the edition that the log
names, and that must be no older than what the call's origins had. Values are padded with letters, since the checker takes any spacing of a value for the same.

**What the new seeds found** besides is in `journal/early-bugs.md`: a 400 for a good ID after old messages, and a round trip of 70 hours. For the first we tried to believe the
proxy's own clock whenever it agreed with the ID. An existing story rightly refused that: a clock that is a year ahead must not vouch for an ID from that year.
Other failures were the simulator's. Its operator did not name a joiner that `recover-atlas` missed, its clients retried an ID from the future for ever,
and its check of full memory did not know that a write may shrink a value. A listing was held to a write that a cut-off shelf had made after the operator had
wrongly said `--assume-stopped`. And clocks that went a day wrong during a `recover` kept it from ending. [Recovery](../docs/recovery.md) assumes right clocks, so in those seeds
they now go wrong only beforehand.

**Cost and runs.** Seeds 1 to 400 took 0.37 core-seconds each at `423eff5`, and 0.45 at `4edd756`, side by side on a busy machine. While the fixes were landing,
about 26,000 seeds ran on various commits, the last 6,801 of them (from 30,000) without a failure. Of 1,080 recoveries with skewed IDs and wrong clocks, seven failed: one on a false
`--assume-stopped`, two with clocks that went wrong during the storm, and four on dates that wrong clocks had given to IDs, which no recovery can know. We have not tried whether
seeds with 10% of drift would catch a lease that is trusted for too long.
