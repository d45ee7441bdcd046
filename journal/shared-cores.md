# The collapse on shared cores

**The problem.** With [the gate](the-gate.md) and [true windows](true-windows.md), `busy-day` on too few cores still fell to a few hundred answers a second, and stayed there.
Ten proxies and their generator on four cores do the same, with a quarter of its rates, and its sales too. All figures here are from that bed, unless they say otherwise.
Its machine had other work, and its capacity moved between about 6,000 and 10,000 a second. So a single run shows a collapse or none, and little more.

## Where the time went
Profiles were taken from outside, and each proxy wrote its own counters to a file.

| In the collapse | |
|---|---|
| The generator | half of the cores. 35% of that was Go's runtime looking over the timers of 200,000 waiting operations. Without those, dialling took a fifth |
| A proxy | 0.18 of a core. Of that: connections, reading and refusing 40%, starts and tokens 17%, the core's rounds 14%, Go's scheduler 9% |
| Attempts a second, with 5,500 offered | 600 to 3,000 served, 7,000 to 10,000 refused at gates, 3,000 to 9,000 at windows, and up to 6,000 told 503 |
| Rounds | 14 a second. The longest took 1.9 s, which is what caused the elections |

**The roofline.** Client and proxies together spent about 480 µs on an operation that was served, and 245 on a refusal. So with *A* attempts a second, four cores serve (4 s − 245 µs × *A*) / 235 µs.
That is 7,100 of 9,500, and nothing of 16,300. **Each further attempt costs one answer.** What matters is thus how many attempts a request makes, and not who refuses it.

## Five wrong inputs
1. **Turns went by a pace that only an idle proxy can afford.** Windows asked the refused back as fast as they served, and all of them within about as long as the rush had lasted. The gate added half of its own pace.
   Now a proxy that is short of time uses a sixth, at both.
2. **The slice was blind to the poll that follows it.** On shared cores 10 ms of starts made cycles of 60 to 70 ms. An operation needs about a dozen, so many took over a second and were sent again.
   Now slices shrink, to a quarter at most, while polls take over 30 ms. A wait at the gate also counts towards that for a window, where the two used to add up.
3. **The crew kept the core from running.** Go's trace showed the core ready for 500 to 830 ms, while the crew ran. Go interrupts a goroutine after 10 ms of the clock, which there is 2 ms of work, and puts it in its global queue.
   The crew's next hand was in the local queue, which goes first sixty times in 61, and it summoned another. Now a hand that finds another at work first yields.
4. **A batch of shared reads was lost after 0.8 s,** whatever its six hops took. Its answer was thrown away, and its readers asked again. It now gets twice what batches have lately taken, up to 2 s.
5. **Chores got 15% of the time, however small a part of a core that was.** Requests stayed unread, so their clients dialled again and sent copies, on these same cores.
   Chores now get a tenth of a core if that is more, and at most half of the time.

The lab's flights also have their own alarms now, in place of Go's timers.

## What each gained
A surge of 9,400 a second for 18 s. One run each, with the prototype's fixed values: turns at a third of the pace at windows and a sixth at the gate, a slice of 4 ms, half of the time for chores, and 120 ms at the gate.

| | Served in the surge's last 12 s | Elections |
|---|---|---|
| none of it | 170 to 540 | yes |
| all | 5,500 to 6,500 | no |
| all but the turns | 1,000 to 2,500 | yes |
| all but the slice | 1,400 to 2,000 | yes |
| all, but 15% for chores | 5,300 to 8,000 | no |
| all, but 425 ms at the gate | 5,100 to 6,700 | no |

So the first two are both needed. **The third and fourth have no gain of their own to show.** At 14,300 a second, a run without the crew's yield served 5,500 to 8,700 and one with it 3,600 to 5,700, and neither had an election.
They are kept for the trace and for their tests: without the yield, 200 jobs of 200 pass a waiting goroutine.

## The whole day
`busy-day` with its faults, at 8,800 a second in the rush and 2,800 around it. A cell has the answers in single seconds of a phase, five apart.

| | After the faults, at 8,800 | The last phase |
|---|---|---|
| b29fabfe's parent, which has the lab's alarms | 532; 278; 653 | 1,306; 2,301 |
| the same again | 1,816; 1,531; 2,587 | 2,981; 3,872 |
| b29fabfe: the first four | 1,128; 854; 403 | 783; 6,099 |
| the same again | 1,235; 0 | 86; 1,909 |
| 64aafc71: all five | 5,378; 5,003; 6,336 | 7,356; 4,980 |
| the same again | 4,630; 5,819; 6,349 | 8,066; 5,387 |
| and again | 8,166; 8,478; 10,629 | 3,973; 3,384 |

The first and fourth runs may have met a shortage of memory on the machine. The third and the last had their histories checked, and those held.
The last answered 79% of the rush before the faults, 66% during them and 92% after them. Its last phase was normal, and its only elections came with the faults. The third answered 75, 38 and 40%.
While one region of the five is slow and another is cut off, every run falls to between 10 and 2,300. Forty proxies on 16 cores were not run.

**Later turns cost answers.** On the timed simulator, five proxies with a core each met twice their capacity for 8 s:

| Turns | Served | Checkouts | Never answered | New operations over 1 s, 15 s after |
|---|---|---|---|---|
| half of the pace | 2,011 | 670 | 15,700 | 81% |
| a sixth | 2,032 | 701 | 19,700 | under 1% |

The shrinking slice changed nothing there. At five times the capacity no variant was normal within 20 s.

Three real proxies on one core, with their generator on three others, met `2x`. The machine's speed changed too much for these runs to compare anything. All histories held, and none had an election.

| | Capacity | Served | Admitted checkouts, p99 | Normal after | Never answered |
|---|---|---|---|---|---|
| b29fabfe's parent | 7,000, given | 141%; 114% | 0.95 s; 0.97 s | 12 s; 9 s | none |
| b29fabfe | 7,895, measured | 70% | 1.15 s | over 20 s | 9,762 |
| b29fabfe | 7,000, given | 74% | 1.05 s | 13 s | none |
| 64aafc71 | 7,000, given | 196%, so it was no overload | 0.29 s | 0 s | none |

## What failed
Six variants then ran side by side on a quiet machine of 32 cores, with four cores each, and before the crew's yield. Each met two surges of 9,400 a second, two of 11,600, and the day's faults twice.

| Variant | Surges of four with over five elections | Served in the two days, thousands |
|---|---|---|
| the first, second and fourth, with polls of 20 ms | 4 | 175; 257 |
| the gate counts processor time, and chores get half | 3 | 257; 285 |
| that, and 150 ms at the gate | 3 | 253; 280 |
| that, with 70% for chores and turns at a twelfth | 1 | 265; 261 |
| the top row, with half for chores and 150 ms | 2 | 280; 282 |
| the third, with less slack for `high` | 3 | 273; 278 |

- **The fifth change is a trade.** The fifth row served more than the top one in all six runs. But with clients on other cores, 35% for chores cost up to two fifths of the work in [the gate's runs](the-gate.md#choosing-the-slice-and-the-share).
  A proxy cannot tell where its clients run. One with two thirds of a core or more keeps 15%.
- **A shorter wait at the gate** made no difference.
- **Counting processor time with 15% for chores** collapsed at once. The clock's time gives chores more than their share on such cores, and that helps.
- **Windows that ignore the trip** served as much, with twice as many answers after over a second.
- **One processor for Go** still had rounds of 1.8 s.

## Silent losses
`make stress` had waits of 2.3 and 3.2 s, and the retry after 2 s was suspected. A request is now sent again after 0.8 s if its window has at most 64 under way, and its holder is not full.
That has not mended the case of one proxy's large packets. Short runs of it waited 3.0, 2.2 and 1.9 s, beside 2.5 s without the change and 2.1 s with 86c36ac3.
Its log shows an election after about 1.3 s, and links that are given up only after 3 s. The other case, which takes eleven minutes, was not run.

## What is left
1. A crowd that comes faster than chores can read it still feeds on its own copies. That keeps waits long after five times the capacity, and can still stop a bed like this one.
2. Of 297 fresh seeds one failed, 1085977496470: with one region of three dead, two follow-ups stayed unfinished. It passes without the early retry, which may be chance. That is not traced.
3. No loop was deleted. Diverting and dedication overlap, but only a real record sale can choose between them.
