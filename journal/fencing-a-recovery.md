# Fencing a recovery

Since [bug 67](bugs/bug-67-frozen-majority.md), a permit ends with its term or with a jump of a clock, and its grantor first asks its own quorum. Requests are [dated](dated-requests.md) too.
Since [bug 34](bugs/bug-34-no-permit-without-the-atlas.md), most proxies can give a permit, and a recovery waits for them.

## The problem
[recovery.md](recovery.md) ends with it: a majority that is alive and cut off went on serving after its shelf was recovered. Of 64 seeds, 4 gave wrong
answers. We wrote that only a lease from the atlas could close the gap, "and then no operation would outlive the atlas". That was a wrong guess. A
recovery needs a survivor anyhow, and a holder notices when that survivor falls silent.

## Options
- *Every holder needs a lease from the atlas.* The world stops when five proxies lose their quorum.
- *Only a holder that misses a voter needs one.* Much better, but the two failures come together. When a tenth of 400 proxies die, the atlas loses its quorum
  about once in 120 times, and 41% of shelves miss a voter. All of those would stop, where three are stranded today.
- *A new leader inherits the time of the last full contact.* That keeps failovers local, but needs each follower's clock echoed through the leader, and a
  restart loses it.
- *Chosen: the permit may come from the atlas or from any shelf that has lately heard all its own voters.* A recovery already waits until every live shelf has
  committed that it shuns the lost one, so it ends all those permits without a new message. A new leader asks its own proxy's other shelf and a
  neighbour as it wins, and has its answer before its first entry commits.

A shelf passes on only what is left of its own ten seconds. Were it to grant ten fresh ones, two shelves on an island would keep each other going.

The frozen survivor must be a voter in whatever configuration the island has reached. So the atlas tracks the voters that every plan since the last finished
change has kept. With none of those up there is no fence, and the command demands `--assume-stopped`. The freeze is written to disk before the survivor
answers, or a restart with yesterday's atlas would undo it.

## IDs dated ahead
(An [epoch](epochs.md) has since replaced this wait.)

The lost shelf may have run an ID dated up to a minute ahead, and a retry of it looks like a fresh operation. recovery.md rejected shutting those out,
because fresh operations would get 410. It chose convenience over P3, and a seed then ran an operation twice. We looked for a way to know the highest ID that
ran. The survivors may lag, origins may be dead, and a mark in the atlas would always be raised by some browser's clock. So the minute is shut out. Reads
work during it, and the recovery is called done only afterwards. [Bug 69](bugs/bug-69-retry-after-a-recovery.md) has what is done about clocks that were further ahead.

## What it costs
- Nothing while all voters answer. A shelf that has missed one for 2.5 s sends four small requests every few seconds.
- A shelf that misses a voter, and reaches neither the atlas's leader nor any whole shelf, stops after 10 s. Before, it served on. That is a majority on an
  island, or a cluster of three regions that has lost one and then its atlas.
- We had missed how little that takes in a small cluster. We crashed the atlas's leader and two more of its voters, one in each of three regions. With 3 regions
  of 3 proxies, and 4 of 3, no shelf was whole, and all 9 and 12 stopped, though each had its quorum. With 3 of 5, 5 of 2, 5 of 3 and 5 of 5, at least three
  were whole and none stopped. A permit from a majority of all proxies might close this, if a recovery waited for such a majority too. It is not built.
- A recovery took some seconds. It now takes about 20 until objects can be read, and 80 until they can be written.
