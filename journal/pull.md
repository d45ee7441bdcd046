# Pull in its best form, and a run that the lab failed

## Did Fletch give a wrong answer?
At 92d56d3, holder-loss under pull (10 × 4, scale 0.1) ended with 757 unknown writes, an undecided checker, and books that were
off by 22 held seats and 29 tickets. Its history was lost. We ran that commit's proxies twice more, at scale 0.02 with the same
sale, and with one change to the lab: after the usual final read it resolved again, and read everything a second time. The late
answers carry versions, which tell exactly when each unknown write ran.

| | First reproduction | Second |
|---|---|---|
| Tickets in carts less those in counters, at the first read | −12 | +2 |
| Seats of the checkouts that ran between the reads of their cart and their counter | 2 + 3 + 3 + 4, cart read first | 1 + 1, counter read first |
| Versions that successful calls named, and of those twice | 246,213 and 0 | 249,823 and 0 |
| Writes unknown at the very end | 653, which resolving had dropped at its time limit | 0 |
| Verdict of the unchanged checker and books | undecided; the books agree | ok, 308,118 operations |

So the final read was no snapshot, and the fault was the lab's. For the lost history itself that is an inference, not a proof.
The lab now resolves in rounds, forgets no write, and waits 15 s if any stays unknown.

We also thought of forbidding the search to guess an unknown write into a version that a known call names. That is unsound as
it stands, since a procedure may leave a key alone, so we left the checker as it was. It can still give up on hundreds of
unknown writes to one object, and then the run fails.

## Why pull collapsed
| Cause | Change |
|---|---|
| Wants followed their object through the tree, slower than its parcel, so each stop chose among few | The queue travels in the parcel |
| Block, counter and price book each chose their own next stop | Objects that four shelves want, and that a want names together, travel as one train |
| A repeated want arrived after its shelf had been served, with a great age | The object remembers its stops, and drops such wants |
| A hub let one queued want go every 500 ms and queued the rest again, for many seconds after their operations | A want queues at a hub once |
| Order went by the operation's age, which a client's retry brings to a shelf that has just been served | Nearest first, and 5 ms nearer for each time passed over |

## What we tried
In the simulator, hot-block at 1,000 a second from 40 proxies, with shoppers who turn to another proxy each second.
`sale_checkout` in ms, one run each; the p99 of like runs differs by a second.

| | p50 | p90 | p99 |
|---|---|---|---|
| Trains from two wants | 960 | 2,113 | 3,222 |
| Trains from four | 1,093 | 2,483 | 4,070 |
| four, ordered by age plus 8 round trips | 1,110 | 2,749 | 3,834 |
| four, and a shelf just served joins the queue's end | 878 | 2,058 | 3,689 |
| four, and only an operation 3 s old halts a train | 988 | 2,374 | 4,064 |
| four, with both (chosen) | 770 | 1,420 | 2,700 |

With 2 or 10 ms for being passed over, p90 was about 2,500 against 1,399. Trains from two wants drag warm objects abroad:
on peak, p99 of `regional_checkout` was 558 ms against 456 from four.

A wrong guess: with the 3 s rule alone, objects that began apart took 3 s to meet, and no checkout finished meanwhile. A young
operation now halts a train too if others on its shelf lack the same object. At 5,000 a second that took the median from
1,394 to 898 ms and p99 from 4,072 to 2,870; in the longer run at 1,000 it took p99 from 2,394 to 3,223.

Before all this, a backlog spread over 100 proxies or more took minutes, until starving operations were pooled on the shelf of their
first key's bucket (`7e01346`). Letting a convoy lose its age with its oldest member had been tried first, and left 413 operations
unfinished instead of 218.

## Before and after
In the simulator, 10 × 4, scale 0.02, before at 7e01346. It charges nothing for running a procedure.

| `sale_checkout`, ms | Before: p50, p99 | After |
|---|---|---|
| hot-block at 2,000 a second | 7,587, never; 2,385 operations unanswered 8 s after the end | 819, 3,439; all answered |
| follow-the-sun, last phase | 126, 372 | 138, 494 |

Of 42 fault plans on 13 × 6 with operations on 3 to 16 keys, the median ended after 29 simulated seconds instead of 59, and the
worst after 46 instead of 108 (at e159e9f). Peak gained nothing there: 14.4 floors at p99 before, and 14.6 with trains from four.

With real processes ([reports/pull](runs/reports/pull)), 10 × 4, scale 0.1. Every run after the change was `ok`, with every
operation answered and none unknown. The starved runs have the last rule above and the others do not, so they cannot be compared.

| `sale_checkout`, ms: p50, p99 | Before (92d56d3, on other machines) | e159e9f | Starved of cores, two runs |
|---|---|---|---|
| holder-loss | 28,392, never; 20,621 unanswered | 1,150, 3,527 | 4,437, 12,029 and 4,537, 11,826 |
| hot-block, second phase | not run | 5,437, 9,221 | 6,891, 10,282 and 8,179, 10,948 |
| follow-the-sun, last phase | not run | not run | 8,429, 10,538 and 564, 2,543 |

On hot-block the generator ran out of connections and was 5.4 s late at p99, which is much of that wait. Peak was only run
starved: 55 and 69 floors at p99 of `regional_checkout`, and longest waits of 3.7 and 5.0 s.

A lap costs a commit at each of 40 stops, so pull stays about ten times slower than a visit. Adaptive remains the default.

## A backlog at 400 proxies
Seed 7101547, a rush of 3,398 writes on one key, needed 115 s to drain where the simulator allows 90. We had guessed that old operations on
several keys were dragging the object about. But plans with the same rush and other seeds were as slow, and two causes were enough to
explain them. A retry first waited 0.7 s at its new proxy, and so left a want there. And a want stayed in the travelling queue until it was
met, whether or not anybody still waited. The pool, with most of the backlog, was one stop in a lap of 400.

We drew three plans of each of three kinds, with their faults, at 40 × 10: that rush; 2,000 operations that each have a new first key and
share two others; and 1,500 operations on up to 3, 5 or 16 keys. The figures are simulated seconds from the end of the faults until
the last answer, as the median and the worst.

| | That seed | Rush | Own key and two shared | Wide |
|---|---|---|---|---|
| Before | 115 | 56, over 120 | 60, 71 | 37, 51 |
| A starving operation is pooled at once | 27 | 11, 23 | 25, 32 | 23, 24 |
| and by its most travelled object, not its first | 24 | 12, 28 | 7, 16 | 20, 22 |
| and a want that is not repeated for 3 s is dropped | 10 | 5, 11 | 8, 12 | 14, 14 |
| the same, but only at a desk that has waited for the object in vain (chosen) | 10 | 6, 16 | 5, 11 | 18, 24 |
| the same, but it visits its objects instead of a pool (`cc583c2`) | 12 | 17, 29 | 8, 18 | 20, 36 |

Pooling at once is a little faster, but a story about receipts failed with it, and was right to. Any retry with an ID 5 s old then depended on
a third shelf, and IDs are old just when shelves are failing over. We had expected visits to win, as they do under `adaptive`. But here the object
is still on tour for the younger operations, and the errands have to chase it.

With real processes at 10 × 4, three runs each in turn ([reports/pull](runs/reports/pull)), the steady load gained too:

| | `4e04343` | `8dbff00` |
|---|---|---|
| hot-block: p99 of `sale_checkout`, s | 4.6, 4.6, 7.2 | 3.5, 4.0, 4.0 |
| gridlock at 150 a second: p99 of `remote_checkout`, s | endless, 29.8, 11.8 | 7.1, 7.8, 7.1 |
| and operations never answered | 339, 24, 0 | 0, 0, 0 |

The third run of `4e04343` had 82 s of stolen CPU, and no other over 28 s.

A profile of operations on 16 keys also showed a halted train being listed anew for each of its objects. Judging it once took that
test from 198 s to 29.
