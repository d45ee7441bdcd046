# Checking long histories, and unknown outcomes

This follows [checking-histories](checking-histories.md), which describes the search. All times are from a busy shared machine.

## The problems
1. A run in which a region flapped and was then down for 35 s ended `undecided`, with 93 unknown outcomes, at a checkout whose
   counter version the best order had already used. It left no history. Was that a wrong answer?
2. Ten minutes at peak are 90 million operations. The checker needed 17 GiB for 15 million.

## Reproducing the undecided run
We ran that shape on 7 regions of 2 proxies: a sale of 24 blocks, whose region was cut off twice and then killed for 35 s. All 199,859
operations were answered and the history passed, so it is known to be right. Then we erased the answers of 93 of the 970 calls that
had waited over a second, as if their shoppers had given up. That cannot make a right history wrong.

The old checker said `undecided` for 6 of 6 such draws, after 45 to 154 s. **Five of them stuck at a checkout whose counter version was
already used.** The cause: a procedure may leave a key alone, so an answered checkout that reported version 585 was not taken to have
*made* 585. The search gave that version to an unanswered checkout, and could not find its way back.

So that message is what the old search printed for a right history of this shape, and is no evidence of a wrong answer. It does not
show that the lost run was right: nothing can, without its history. Had two answered checkouts really made one version, the old checker
might have said the same. The new one says `two writers`, without any search.

## Unknown outcomes: options
1. **Ask again with the same IDs.** The lab does, after the play, and it settles nearly everything. But receipts last five minutes, and
   a stranded shelf does not answer. Asking during the play would run writes that had never run, amid the measured ones. Done [later](#asking-in-time), for long runs.
2. **Have the shop write into each cart which versions it used.** That changes the workload to suit its judge. Not done.
3. **Let versions decide, and search only what is left.** Chosen. As before, only a full replay in one order gives OK, so nothing below
   can pass a wrong history.

What was built, in the order of what it gained:
- **Answered calls claim their versions** (`Options.CallsUpdate`, true of the shop). The rest are *gaps*. An unanswered write needs a gap
  on every key that it writes, at one instant. One that never ran finds none in its cart until after the final read, and costs nothing.
  Too few unanswered writes for a key's gaps is a proof of guilt.
- **A guess is checked at once against the next read of each key**, which for a cart may be minutes later.
- **A guess is rehearsed on a contested key alone**, so that a mistake on one block is not paid for with all the orders of the others.
- **The most urgent gap goes first.** After a failover a thousand answers arrive at once, so urgency is passed back along versions.
- **Restarts**, with the best guesses remembered, and a jump straight back to a checkout that paid the wrong price. A search that left guesses out convicts only after it has run again without doing so.
- **A wrong value is proved without a search** where a read has fixed all the inputs since the last guess.

## Numbers
The real history above, with answers erased. All of these calls ran, most of them in three bursts on the sale, which is the hard case.
But for the first row the draws are fresh. Each had 10 s, and those that are not OK had no verdict by then.

| Unknown outcomes | Old | New |
|---|---|---|
| 93, the six draws above (tuned on) | 0 of 6 OK | 6 of 6 OK |
| 93 | not run | 11 of 12 OK, in under 3 s |
| 200 | not run | 10 of 12 OK |
| 300 | not run | 4 of 12 OK |

Synthetic histories of 12 s, one for each cell (`lab/synthetic`; 12 s allowed). A sale makes 600 writes a second.

| Unknown outcomes | No sale | Sale of 24 blocks | One numbered block | One unnumbered block |
|---|---|---|---|---|
| 3% of a region's writes for 5 s, a third of which ran | 34: OK | 119: OK (the old one gave up on such) | 120: OK | 128: OK |
| 30%, likewise | 366: OK | 1,267: OK | 1,235: OK | no verdict |
| all for 0.3 s, of which 70% ran | 78: OK | 300: OK | 295: OK | no verdict |

Each OK took under 2 s. `TestFindsALieOnABadDay` plants six kinds of wrong answer among 200 to over 2,000 unknown outcomes, on the sale's
blocks and counter. None of its 24 histories passes. All 12 lies about versions or times are proved, and 10 of the 12 about values; the
other two end `undecided`.

## Wrong guesses
- **That restarts do not help.** At first they changed nothing, because the failures were not bad luck: rehearsals ran seconds ahead with
  stale prices, and rejected the right guess every time. Comparing the guesses with the erased answers showed that in a minute.
- **Blaming fewer keys for a dead end,** or trying only the guesses on the blocked key. No better, and mostly worse.
- **Trying unanswered writes in the order sent.** No better than by urgency.

## Limits
Which of many alike writes filled which gap is a packing problem, so some right histories still end `undecided`, which fails the run:
- A hundred or more unanswered writes that *ran* in a few bursts on one sale, as in the first table.
- Over about a hundred unanswered writes that *ran* on one unnumbered block, with dozens under way at once. Only sums are visible.
- An unanswered checkout that ran beside a change of price. Which price it paid may show only in the final read, and the search can
  take back four million moves at most.

A wrong value amid such guesses may also end `undecided` instead of `wrong answer`. It never passes.

## Asking in time
The limits above are those of a packing problem, so more tuning would move them and never remove them. We looked for evidence instead.

| Evidence | |
|---|---|
| Marks in the values: each call notes in its cart which versions it used | Every operation pays for it, and it holds only for our own shop. A cart that can be read also has its receipts, which say the same |
| Versions alone | That is the search |
| Keeping receipts for the whole run | It changes the memory that is being measured |
| **The receipt, asked for before it expires** | Chosen |

The committed reports show how little was missing. Runs that left up to 198,000 operations unanswered ended with no unknown outcome, because the lab asks again after the play.
The only ones with any are three under `pull` whose clusters had collapsed. But in a run of over five minutes, the early receipts are gone by then. So the generator now sends an unknown write again once its ID is
half as old as receipts last, 256 at a time. If it never ran, it runs then, which a write of unknown outcome is always free to do. A run of under 150 s is not touched. The
check gets stricter, since the outcome must now replay exactly, and a write that runs a second time leaves a version without a writer.

`go test -C lab ./load -run LostAnswers -lost.answers N -lost.seed S` plays the worst case from the table above through the real driver: one unnumbered block, on which three of four writes
lose their answers until N have, and nine in ten of those ran. The run then lasts ten minutes more, in fake time. Of twelve seeds, with 12 s for each, these reached a verdict, always OK:

| Lost answers | Asking only after the play | Asking in time |
|---|---|---|
| 93 | 7 | 12 |
| 200 | 3 | 12 |
| 300 | 0 | 12 |
| 3,000 | 0 | 12, in about a second |

The search itself is as it was, so a history whose answers are erased afterwards is as hard as before. A run still depends on it if its cluster answers no resend for a minute after the play, or for
the second half of a receipt's life, or if `--receipts` is under about 90 s. The timed simulator asks only after the play.

A shelf that is stranded for good is the easy case, since no answered write follows the unknown ones on its keys. One real run at 10 × 4 lost a majority and ended with 2,250 unknown outcomes. Its check took 2 s
and found an order; the run failed for want of its final read.

## Ninety million operations
Checking in windows of time would bound the memory for any length. But an answer to a resend arrives minutes after its first attempt, and
a gap is known only from what follows it, so windows would need a second way of checking. Packing was enough: 24 bytes and an encoding for
each operation, without pointers, decoded only for its replay. Each generator's history is packed as it arrives, and sorting and replays use all
cores. A long history is searched for cycles only if the replay has failed, since a replay that succeeds shows that there are none.

`go test -C lab ./runner -run - -bench Verdict -benchtime 1x -timeout 0 -peak.seconds 600 -peak.dir DIR` writes ten generators' histories
of `peak` (4.3 GiB, 17 minutes). Run again, it measures only the percentiles, the fetching, the check and the accounts:

| Operations | Unknown | Peak RSS | CPU | Time |
|---|---|---|---|---|
| 92,134,327 | 1,573 | 17.5 GiB | 1,359 s | 726 s, of which the percentiles 48 s |
| the same, with restarts | 1,573 | 18.1 GiB | 1,272 s | 713 s, of which the percentiles 68 s |

Both runs came before the last tuning of the guesses, and got fewer than two of their six cores. About 250 s of the search runs on one core, so free cores should bring it to five or six minutes;
that is not measured. The histories came from agents in the same process, and the samples were made in place, so no network is in these
figures. Nor is the graph that explains a failure.
