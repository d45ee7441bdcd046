# A witness on the way: one trip abroad with two proxies in a region

## The problem
A write is confirmed only once [a proxy outside its shelf](witnesses.md) has saved its mark. With two proxies in a region, both vote in both of its shelves, and so do both of the nearest region's.
The holder therefore asked a third region, after the commit. Six real proxies had checkouts' median at 48.5 ms, where the network needs 20.

**The floor.** Whatever the design, a confirmation follows a voter's sync abroad: 20 ms and one sync. If the witness may hear only of true commits, its sync follows that one: 20 ms and two syncs.
Larger regions pay those two already, since the origin saves the mark.

## The options
| Option | Syncs in series | Verdict |
|---|---|---|
| Save the mark beside the commit | 1 | Wrong. See below |
| Save the uncommitted entries beside the commit, and have a candidate adopt them | 1 | Not built, and not modelled. Its prototype had 22 ms, and failed 12 stories of old disks |
| **The voter that completes the quorum asks its neighbour** | 2 | Chosen |
| The same, but the entry leaves only once both voters at home have it | 3 | Not built. It would save one packet for each entry |

**The counter-example** is `BREAK_EARLY_MARK` in `spec/witness.pml`. The leader sends the entry and its mark, the witness saves the mark, and the power fails before any voter has synced.
No disk has gone back, yet every log lacks a marked entry, and the shelf stops for good.

Saving entries avoids that, and we know of no counter-example to it. But witnesses would then hold values, which erasures must reach, and marks of other shelves, which inquiries must count. Elections would gain a step.
All that would save one sync: 0.7 ms at the median on rented machines.

## The design
[A courier](couriers.md) knows of a commit half a round trip before its leader. So each entry gets one more message for it to pass on: the request to save the mark. The witness answers the leader.
No message is new, and a witness still hears only of commits, so inquiries are as they were. The model has it as `WAY=3`.

- **A place for the witness.** Such a shelf has two voters at home, one in the nearest region and two in the next. The nearest region's other proxy is the witness.
  This goes by the proxies that are enrolled, so a restart moves no voter.
- **The holder's neighbour** would ask abroad again. So the holder keeps its answer until the witness's word has come, and sends both. If that is late, the answer goes alone.
- **A voter whose log has the entry syncs no mark,** as a holder never did. It would have been a third sync.

## What it gains and costs
`peak` on the timed simulator, with 8 regions of 2; one run each, with its history checked:

| | Before | After |
|---|---|---|
| Checkouts' median, ms | 46.0 | 25.7 |
| Regional checkouts' p99 | 118 | 44 |
| µs an operation | 662 | 756 |

Each entry costs one more packet, and no voter of its quorum can put off its sync. A courier also answered the heartbeat by which it commits. To drop that took packets from 6.1 to 5.7 an operation, comparing 8 regions with 40.
[An ordinary day](an-ordinary-day.md) has real proxies. We did not measure the three parts apart.

If the one voter in the nearest region is slow or dead, commits go to the next region until its neighbour has replaced it. Before, that neighbour voted already.
The loss of the nearest region now leaves four voters, and that of the next three. It was the other way round.
On 8 simulated regions of 2, with one seed, checkouts' p99 went from 369 to 341 ms in `holder-loss`, and stayed at 340 in `region-loss` and at 1,046 in the worst phase of `sudden-tenth`. With one proxy in a region, a write still goes abroad twice.

## What we got wrong
- The rule that keeps voters where they are favours the region with more of them. Two equally near regions would so have swapped for ever, and the layout has a rule against that.
- Two stories of diagnosis rested on the old voters. One only ran in the long set, so it failed on the main branch for 25 minutes.

## What a tester tried
For about 15 minutes, by reading and on real processes in 3 and 5 regions of 2, with checked records. No confirmed write was lost.
In each of 33 runs, all proxies were killed just after a write's answer, and came back with some disks from before it.

| The write | Old disks | Runs | The shelf |
|---|---|---|---|
| at the holder, its neighbour, or a voter abroad | all voters | 9 | stopped with `old_disks` |
| at the neighbour, with the witness slow, paused or unheard by the holder, or a voter abroad paused | all voters | 7 | stopped |
| at the neighbour, beside proxies of 86c36ac3 | all voters | 2 | stopped |
| at the neighbour, during or after the raise from 3 to 4 | all voters | 10 | stopped |
| at a voter that the raise had brought in | all other proxies, from before the raise | 3 | stopped |
| at the neighbour | all other proxies | 2 | served the write, from that one log |

The audit keeps the neighbour's case as `restored-pair`. A build without second witnesses fails it in 2 of 2 runs.
In 19 earlier runs nothing was lost either, but they prove less: the writes before the last could draw the key to the neighbour's shelf.

A kill keeps what has not been synced, so these runs cannot show a missing sync. `WAY=3` holds, and has the courier's request and the witness's sync.
It has the voters as one group. So the holder's passing on of the word is one step there, and no model has a voter's log in place of its mark.
