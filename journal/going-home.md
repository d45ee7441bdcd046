# Going home: placement must forget the trouble

All figures are checkout waits in ms, from single runs of [the timed simulator](timed-simulator.md) without the history's check. Draws last 45 s, at 10 × 4 and `--scale 0.1`.
Their p99 is noisy: a change that only altered the size of a message took one from 122 to 181.

## The problem
Nine of 200 [drawn workloads](drawn-workloads.md) were still slow ten seconds after their trouble. We logged where each checkout ran, and followed the events that had the slow ones.
1. **A group migrated whole or not at all.** A rush drags the busy events of every region to the sale's shelf. Afterwards one basket in two seconds tied them to it, though 95% of their buyers were at home.
2. **A group waited while any member had just arrived,** and a move between neighbours counted as arriving. Some member always had.
3. **A light object that was lent for every use never moved.** Only operations that ran on its own shelf could move it, and none did.
4. **A move had to save 30%,** however sure the evidence. Singapore's events stayed in Seoul, at 87 ms against 72, while their blocks went home and were lent for each checkout.
5. **A sale moved for good for one basket,** if no single region had half of its buyers.

Traces of `gridlock` at 400 proxies showed why it took ten seconds to settle. Hubs off the tree's path never heard that an event had gone to the centre. So requests went to its old region,
left their carts there, and the centre had to fetch those: a second round trip.

## What we do now
**One cost decides** ([demand.go](../internal/core/exec/adaptive/demand.go)): the squares of the users' waits, plus those that loans would add, which grow as in a queue.
- Any part of a group migrates if that lowers the cost by a fifth, and by two standard errors. Ties that it cuts count as loans. The same sum says whether a busy object is lent or given.
- Ties come at random. So once they have held an object back, they must stay rare for 3 s.
- When part of a group has gone home, the rest follow as soon as a basket asks, if 85% of their users are there.
- A light object stays with a borrower in the region of most of its users, if the evidence or its name says so.

**Every hub is told** when a busy object changes its region, and a request whose object has gone takes its cart along.

| Draw: p99 of the last phase, disturbed / undisturbed | Before (two commits) | After |
|---|---|---|
| 1025 | 368 / 516 | 409 / 374 |
| 1072 | 528 / 755, 553 / 836 | 526 / 724 |
| 1073 | 119 / 91 | 93 / 78 |
| 1126 | 355 / 262, 374 / 262 | 330 / 297 |
| 1129 | 177 / 122, 178 / 181 | 115 / 123 |
| 1153 | 207 / 198 | 199 / 210 |
| 1164 | **175 / 73, 160 / 73** | 73 / 73 |
| 1175 (and the disturbed median) | 625 / 1,111, 711 / 1,326 (160) | 475 / 589 (24) |
| 1196 | 162 / 168 | 164 / **277** |

Those nine shaped the design, and most passed already, by luck or by the [last mend](the-centre.md#a-collapse-with-idle-processors).
Of twenty draws that were played only once it was settled (20041 to 20060), 19 passed, with ratios of at most 1.21. **20057 failed,** with 9,163 against 192. It had 11,069 before.

| 400 proxies, `--slowdown 1.4`, shortened; all but `gridlock` at `--scale 0.1` | Before | After |
|---|---|---|
| `gridlock`, longest; p99 from the third second to the eleventh | 1,176; 484 | **761** (other seeds: 876, 897, 977); 272 |
| `watched-sale`, `sale_checkout` p99 in the last phase, which here begins 2 s into the sale | 322 | 67 |
| `baskets`, p99 of its two phases | 368, 294 | 362, 299 |
| `baskets`, longest; µs an operation | 768; 1,522 | **1,131; 1,606** |
| `peak`, p99; longest; µs an operation | 209; 286; 962 | 212; 292; 960 |
| `follow-the-sun` at 10 × 4, p99 of its second and fourth phases | 324, 368 | 194, 180 |
| `hot-block` and `global-on-sale`, longest | | 343 and 317 |

## What lost
The commit before this file's has the first variants, chosen by environment variables.

| Tried | Result |
|---|---|
| Charge a cut tie only to the lighter side | the host is chosen by rank, so the heavier is often the one that is lent. Draw 1072 undisturbed went back and forth: over 1,000 |
| Count loans double | 1126 stayed at the centre: 411 against 330 |
| Leave in the first lull between ties | each second's p99 in 1072 undisturbed averaged 818, against 579 with a wait of 2 s |
| The rest of a group follow from half of their users, or never | 1072 undisturbed 1,633; 1175 917. A group that is half at home is worse off than at either end |
| Drop the rule that a late operation moves a busy object for good | 1072 undisturbed collapsed: 4,516 |
| The busier side hosts from 4 times the rate, not 16 | better in two draws and worse in another, all within the noise |
| `gridlock`: light objects' records travel; the centre keeps what it borrows | no gain |
| `gridlock`: contested from two wants, not three | 12 checkouts over 750 ms in four runs at 40 × 3, against 24. Not enough to send objects to the centre on so little evidence |

## What is left
- **`gridlock`'s first second.** Before its objects are known to be busy they are lent, and a want whose operation has moved on can still take one across an ocean.
- **Objects that would be on loan about half the time** do equally badly at home and at the centre, and go back and forth every few seconds. That is the likely cause of the longer tail of `baskets`.
- **An overload outlasts its end.** Its refused shoppers retry for 30 s, and keep the holder full and the events tied to it. The four draws that had not finished (1008, 1055, 1123 and 1195)
  have such a rush, and are slow to simulate. Three then finished with no unanswered operation in their last phase. 1008 was stopped again. Where baskets tie a second sale to that holder, it
  shares the backlog. 20057 fails so, and 20024 did too: 4,188 against 355 before, and 718 with an early form of these changes.

## Long attempts in `sudden-tenth`
On real machines 8,767 operations had an attempt of over 1.5 s, and the longest took 5,007 ms. Five simulated runs at 400 proxies and `--scale 0.15` had 0, 0, 4, 31 and 71, none over 1.76 s.
Those that we listed began within half a second of the restart, came from shoppers who had turned to a far region, and succeeded.

We tried ending attempts after 0.7 s on a shelf that has long waited for its partner, as on one without a leader. That took the 71 to 1. But it refuses a read that would be served if the shelf opens within a second, which
`TestANewLeaderServesNothingUntilItsPartnersAnswer` forbids, so it was taken out.

So the simulator does not explain the real figure. We suspect the generator, which held back 86,601 operations in that phase. Its limit for getting a connection is 5 s, and it counts an attempt's wait
in its own line as the proxy's if the attempt fails there, or if the operation ends meanwhile (`Client.AttemptUntil` and `flight.end`). That has not been confirmed.
