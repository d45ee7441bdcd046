# Objects that everybody's baskets want

## The problem
`gridlock` starts with 240 objects in 40 regions, and within a tenth of a second each is wanted from everywhere. Its first checkouts took 1.4 to 2.2 s, and the goal is 750 ms.
Drawn workloads with several sales, or with half of all operations remote, kept a p99 of 370 to 690 ms for good.

The [first rule](crossing-once.md) sent two busy objects to the centre once one operation had seen both. Traces showed three faults in it.
- **It was slow.** A request was declined by one holder, went there, was declined by the other, and only then had its evidence: two round trips.
- **A lent object looked idle.** Forty wants waited at its home, uncounted, while it was passed on abroad or sent back from the centre.
- **It caught sales.** If a sale's block and counter were parted for a moment, they were two busy objects, and went to Stockholm. We saw that once on real machines.

## What we do now
**A holder decides alone.** An object is *contested* once other regions have asked for it three times in quick succession, wants are a quarter of its use, and most of that use is foreign.
It then goes to the centre for good. If it is away on loan, its home recalls it there, and sends everybody who waits there too. A sale is not contested, since its operations come to it.
That replaced the comparison of two sides, and a field in every request.

**Objects migrate with those that they are often used with.** Migration looked at an event's own buyers, and took it away from the events that it shared baskets with. It was then
dragged back for each basket. Busy objects that were needed together in the last two seconds now count as one group.

Timed simulator, one run each. Differences under about 15% are noise.

| Checkouts, in ms | Before | Holder decides | And ties |
|---|---|---|---|
| `gridlock`, longest, at five sizes from 10 × 4 to 40 × 2 | 1,390 to 2,200 (four sizes) | 710 to 1,120 | 870 to 1,190 |
| `gridlock`, p99 of its second second | 1,150 to 1,330 | 480 to 630 | 530 to 630 |
| draw 4 (twelve sales), mean of each second's p99 | 371 | 341 | 311 and 332 |
| draw 6 (half remote, steep skew) | 685 | 595 | 560 and 627 |
| draw 12 (half remote, twelve sales) | 665 | 614 | 452 and 513 |
| `baskets` | 299 | 300 | 301 and 305 |

The draws ran at 20 × 2 and `--scale 0.1`. The last column has two figures: a tie from one shared operation in two seconds, and from two.

## A collapse with idle processors
Draw 1175 has no sale. Nearly half of its checkouts are baskets, a tenth of its events are remote, and undisturbed its p99 is 500 ms. After two pauses it rose to 9 s, and was
still 3.5 s when the traffic had been normal for 25 s. Nothing was short of processor time.

The pause left some of Osaka's busy events in London. Local baskets then had to borrow the others, which went home after each loan, while migration fetched the first
ones back one at a time. So nearly every basket crossed an ocean, and kept its objects from others meanwhile. Two rules end that:
- **A busy object that moves for a late operation moves for good.** Late is 0.7 s. Trouble so draws the objects together, where there is no more to wait for.
  *This rule made another collapse, and [now needs a repeated want](a-saturated-holder.md#the-causes).*
- **A group does not migrate while it is still gathering,** that is, within 1.5 s of a busy member's arrival.

Mean of each second's checkout p99, at 10 × 4 and `--scale 0.1`, one run each:

| | Before | Only the first rule, at 0.5 s | Both, at 0.5 s | Both, at 0.7 s (kept) |
|---|---|---|---|---|
| draw 1175 | 3,073 | 1,649 | 885 | 895 |
| draw 1175 undisturbed (and its median) | 525 (24) | | 587 (72) | 598 (65) |
| draw 1072 undisturbed | 1,379 | 852 | 641 | 659 |
| draw 1025 | 818 | 637 | 518 | 538 |
| draw 1196 | 458 | 448 | 452 | 380 |

The price is in the median. Events that have been drawn together stay so while their baskets go on, and their local buyers then pay a round trip.
Letting a home's wants be declined made it worse. Not shedding, and ignoring a shelf's remote load, each helped one draw and hurt or left another.

## What lost
| Tried | Result |
|---|---|
| Count wants in the object's own record | that record leaves with each loan, so the count began again: longest 1,100 to 1,440 |
| Four wants, not three | 820 to 1,360 |
| Go to the centre even if the users are all far from it | about the same in `gridlock`. Elsewhere the object would migrate back at once, again and again |
| The centre keeps whatever was lent to it for a foreign buyer | no gain |
| A busy object that has been borrowed twice stays with its borrower | draw 4 went from 311 to 393, and its median from 27 to 37 |
| On paper: every basket over two regions runs at the centre | With one borrower there are no chains of loans, and we reckon that it would meet 750 ms. But it adds up to 100 ms to every such basket, and `baskets` would pay that for ever |

## When the centre is full
Objects come for good, and one shelf has one thread. We tried 80% remote operations, with half of all checkouts over two events (`lab/plans/full-centre.json`, at 20 × 5). The centre's load only grew, and
once it lagged, its operations waited longer for their other objects and it got less done: 8,000 runs a second, then 3,800.

Now a centre that has lagged by 4 ms for two seconds tells every proxy that it is full, and the next shelf in rank stands in for it. What it has stays, until balancing sheds it.

| Events, and operations offered a second | Before | Now |
|---|---|---|
| 12,000 at 38,000 | collapses: 30,000 answered, p99 11.6 s and rising | all answered, p99 1.6 s at worst and then 1.0 |
| 9,000 at 33,000 | p99 2.8 s at worst, recovers by itself at 16 s | p99 1.3 s at worst |
| 2,000 at 27,000 | p99 285 ms from 10 s | the same |
| 2,000 at 31,000 | p99 2.6 s at worst, recovers at 10 s | **3.1 s, and at 12 s** |
| 15,000 at 43,000, a new seed, run once the rule was settled | collapses: 32,000 answered, p99 9 s and rising | all answered, p99 1.3 s at worst and then 1.1 |

| Tried | Result |
|---|---|
| No centre at all | worse with 12,000 events (p99 4 s, by chains of loans), and it collapses too with 5,000 |
| Always spread over the centre's region | good with 12,000 events, but `gridlock` at 20 × 5 never settles: p99 3 s |
| Full as soon as it lags | good with 12,000, but 2,000 at 27,000 collapses: objects that all need each other are parted during the first rush |
| Full only if few of its operations have a busy object | over 90% have one in both cases, since every newcomer is presumed busy |
| Full after three seconds | too late for 12,000 |

**Some loads still collapse.** With 2,000 events at 55,000 operations a second (20 × 10), about 25,000 were answered with one centre, and about 35,000 with none or with a spread one. There the objects are too many for
one thread, and too entangled for several: shelves spend their time passing wants on. We did not run that with the new rule, and expect no cure from it. Only refusing such baskets early would be one.

## A centre that is out of reach
A parcel cannot be taken back. So a holder that was cut off from the centre, while both served everybody else, trapped its contested objects until the cut ended. Migrations
[probe their taker](outages.md#where-objects-may-go) for that reason, but a contested object cannot wait.

| Option | Verdict |
|---|---|
| Probe at the first want from abroad, and at each loan | The first rush still waits a round trip. The slowest basket of our story took 615 ms, where 540 are allowed |
| Every holder probes the centre every 2 s | Chosen. It is two small messages, and at 400 proxies 200 probes a second for the centre |

Migrations at first shared those answers, and a story failed: a cart followed its user onto the centre's shelf, into a cut that was a second old. They still ask for themselves.
On `gridlock` at 10 × 4 with `--seconds 5`, at two seeds, the first phase's p99 went from 225 and 228 ms to 224 and 218, and its longest wait from 696 and 739 to 924 and 736.
A cut that is under 3 s old can still trap what is sent in one second, after which the lane counts as stalled.

## What is left
The 750 ms are not met. Before anybody knows that an object is contested it is lent, and a basket that meets such a loan pays for it and then for the way to the centre: three crossings of up to 250 ms.
A busy object with mostly local buyers is still lent to a basket that needs a busier one, and its own buyers wait for it meanwhile.
