# Bug 1012: an overload outlasts its cause

State: open

**For users.** A crowd of twice the capacity, or about three times on HTTP/2, comes faster than a proxy of one core can refuse it. The proxy keeps selling, but some requests and new connections hear nothing for 10 s, and waits stay long after the surge. On four cores, a full proxy then sells more than in 86c36ac3, but answers up to a fifth fewer operations, or two fifths if its users' tokens overflow their cache. A fleet that shares its cores with such a crowd can still collapse while that lasts. Near its capacity, a small fleet may also [stay slow after a fault](../faults-near-capacity.md). Leave [room for the peak](../../docs/overload.md#sizing-a-fleet).

Found by: a review of the design, with a surge on one machine

**Now.** [The gate](../the-gate.md) has replaced the door, whose story is below. A surge no longer stops the work. But a refusal costs a sixth of an operation, so a large crowd is not refused in time, and waits outlast it.
`TestInASurgeAGateWorksAndRefusesTheRestQuickly` keeps the old test's costs and limits, and is expected to fail. [The latest runs](../surges.md) say what stands in the way.

**How it showed.** Six proxies on two cores serve about 5,500 operations a second, most of them with a JWT that is new to its proxy. They were offered 2,600, then 13,000 for 10 s, and then 2,600 again.
They answered 654 a second in the surge, and under 400 for the 24 s after it.

**Causes, and what was done.** [The design's file](../the-door-before-the-token.md) has each step's numbers.

| What happened | Now |
|---|---|
| Every token was checked before the door. That took half of the time, mostly for requests that were then refused | a new token passes the door first, in a line of its own |
| Reading and refusing made polls long. The door blamed the work, and cut its quotas to 4 | five refusals earn a start |
| Requests lay in the kernel until their clients had hung up, and were then served | a crowded door starts nothing for those |
| The listener took connections faster than the throttle let them be read, so 6,000 waited where the door could not see them | without TLS, a first request goes straight to the door |
| The refused were asked back at 500 a second at least, which kept a slow proxy full for a minute | the door halves that too |

**Tests.** `TestARefusalAtTheDoorCostsNoCheckOfASignature`, `TestAnUnverifiedTokenEarnsNoPriorityAndTakesNobodysTurn`, `TestAFalseTokenIsNoWayPastTheThrottle`,
`TestACrowdThatMustBeRefusedLeavesMostOfTheTimeForWork`, `TestACrowdedDoorStartsNothingForAClientThatHasHungUp` and `TestACrowdsFirstTurnsKeepThePace`.

**Runs.** The host took a changing share of the time, up to two fifths. A prototype that had answered 3,681 a second and recovered in 5 s answered 2,703 just after these runs, and did not recover in 7 s.
So the capacity was probably lower by then. It was not measured again.

| The independent client | Answers a second in the surge | In the next 10 s | Within 1 s, from 5 s after | `fletch where` in the surge |
|---|---|---|---|---|
| before | 654; 452 | 354; 161 | 0%; 0% | timed out three times of four, in one run |
| without the last row above | 2,864 | 5,556 | 57%: it recovered, and fell again | 3 to 6 s |
| after | 2,237; 2,357; 2,845 | 1,702; 2,528; 2,818 | 44%; 58%; 75% | 3 to 6 s, twelve times of twelve |

| The lab: 4,000, 20,000 and 4,000 a second on three cores | Answers a second in the surge | In the next 30 s | Later ones never answered | Over 1 s, in the last 15 s | Elections | Host's share |
|---|---|---|---|---|---|---|
| before, beside a build | 1,064 | 625 | 106,814 | 97% | 2 | 24 to 33% |
| after | 3,052 | 5,441 | 19,594 | 0% | 0 | 9 to 22% |

**The second part.** A refusal costs about 50 µs, and a new connection about twice that. Every request that waits makes its client open another, so a late refusal costs three.

| What happened | Now | Test |
|---|---|---|
| Nobody was refused at once for a surge's first 1.3 s, in which clients opened 18,000 connections | a line that is longer than anybody may wait refuses at once | `TestASurgeIsRefusedBeforeItHasProvedToBeARush` |
| Polls went on while their verdicts lay in the crew's queue, with all answers behind them | a poll waits for the crew. By itself: 1,972 answers a second came within 1 s, and 604 without | `TestAPollOfTheDoorWaitsForTheCrewsJobs` |
| The listener had one short turn in a long poll | it makes up for that. By itself: 8,273 connections, and 16,186 without | `TestAListenerMakesUpForALateTurnWithinItsShare` |
| A new JWT for every five refusals left too little time to refuse the rest | one for eight | `TestAtFourTimesItsCapacityADoorRefusesAsFastAsTheCrowdComes` |
| Lines ran dry while refusals were held back | those start | `TestAPollWithRoomStartsThoseWhoseRefusalsAreHeldBack` |
| Whoever was refused after the surge went behind all its turns | an eighth of the rate is for early turns | `TestWhoeverIsRefusedAfterASurgeDoesNotGoBehindAllOfIt` |

Polls that were 20 ms longer and had 2,000 refusals lost: only 305 answers a second came within 1 s. Taking no reads along while refusals are held back showed no gain.

The machine's speed changed by about half with its neighbours' work, so single runs compare badly. The calm runs lack some of the last two rows. No run without a fault had an election, where that was looked at.

| The independent client | Answers a second in the surge | Within 1 s, from 5 s after |
|---|---|---|
| 13,000 a second, before, busy machine | 2,549 | 68% |
| after, calm | 5,852 | 95% |
| after, busy | 2,459; 2,941; 2,516 | 75%; 91%; 96% |
| 27,500 a second, calm | 4,310 | 99% |
| one hot block, busy | 2,386 | 26% |
| one service token, 18,000 a second | 6,646 | 7% |

In the surge, `where` took 0.8 to 1.6 s, `status` 0.6 s and `leave` 2.1 s. A kill at 4,800 a second caused no collapse: 4,200 to 4,700 were answered.
The lab answered 9,982 a second in its surge on the calm machine, and never answered 37 later ones. With all rows, on the busy one, those were 5,214 and 14,740, and then 6,783 and 3,424. How much of that difference is the machine's is not known.
`flapping-region`, on ten proxies at four fifths of four cores and with its times halved, left nothing unanswered. At twice that rate its generator fell 30 s behind, and under 100 a second were answered after the faults. That is not traced.

**The third part.** The machine was calm, and the two cores served about 6,500 a second with JWTs, and 14,000 with a service token. None of these runs had an election.
The lab's surge left no later operation unanswered, and 0.4% of the next 30 s took over 1 s. Each other figure is one run of the independent client.

| Offered | Change | Answers a second in the surge | Of its operations, within 1 s | A refusal's mean time | Within 1 s, from 5 s after |
|---|---|---|---|---|---|
| 27,500, JWTs | none | 5,960 | 4,091 | 246 ms | 100% |
| | a rush outlasts a pause of 2.85 s | 5,266 | 3,426 | 346 ms | 100% |
| | no bound on refusals without a wait | 6,722 | 4,462 | 76 ms | 100% |
| | that bound is 1,280 for a poll, and not 320 | 5,657 | 2,344 | 170 ms | 100% |
| 31,000, JWTs | none | 4,952 | 2,696 | 203 ms | 100% |
| | 1,280 | 4,458 | 1,014 | 267 ms | 100% |
| 13,000, one hot block | none | 6,686 | 4,396 | | 100% |
| | 1,280 | 5,017 | 1,982 | 115 ms | 85% |
| | the door cedes turns | 7,088 | 4,405 | 111 ms | 100% |
| 25,000, one service token | none | 14,420; 12,612 | 5,066; 3,484 | 340 ms in the second | 82%; 50% |
| | the longer rush | 12,104 | 3,703 | 272 ms | 45% |
| | no bound | 13,813 | 4,013 | 200 ms | 59% |
| | a window's refused get the door's turns | 13,337 | 4,250 | 304 ms | 97% |
| | **the door cedes turns to the windows**, which was kept | 12,547; 13,102 | 3,754; 4,305 | 300 ms; 378 ms | 74%; 100% |

Without the bound a refusal feeds no copies, but one proxy's polls took half a second. A crowd that ignores its turns could then cause elections, so it was not kept.
The client often ran out of its 19,200 connections from 25,000 a second on. That softens the load, and the times of refusals leave its own waits out.

With a service token, an operation that is let in takes 1.1 to 1.3 s, so its client sends a copy. The door also counted what a window then refused as served. So the more the windows refused, the faster it asked its own refused back.
Now such a request does not count, and its return takes one of the door's turns: `TestAWindowsRefusalSlowsTheDoorsTurns`. Two runs each do not prove the size of that gain. It costs later turns, of 14 s where they were 3, so more clients give up.
One schedule for both would cost the refused their seniority at the window.

**A test of the later turns.** Six proxies shared one core, and the Go and Python clients made checkouts beside the crowd. Each pair is one run without the ceding and one with it.

| The surge | Mean `Retry-After` in the worst second | Slowest checkout | Checkouts that failed |
|---|---|---|---|
| 14,000 a second for 3 s, one service token | 5 s; 11 s | 10.3 s; 8.4 s | none |
| 9,000 for 8 s | 5 s; 21 s | 20.4 s; 14.6 s | none |
| 9,000 for 3 s, one hot block | 2 s; 3 s | 5.1 s; 5.5 s | none |
| 7,000 for 4 s, one hot block, JWTs | 10 s; 12 s | 2.8 s; 1.8 s | none |

Reads wait long. In a repeat of the first row with the ceding, no checkout failed, but reads that began in the 5 s after the surge took 18 s at the median. There is no calm run without it to compare.

The first two rows were also run on the busy machine. Both programs then collapsed under the usual 1,500 a second, with many 5xx, and nearly every checkout of the next 10 s failed after its 30 s.
In those 10 s, 1,306 and 245 were answered a second without the ceding, and 144 and 46 with it. The latter runs were about twice as slow even before their surges, so they compare badly. The collapse is not traced.

**What is left.** The aim is 70% of the capacity, quick refusals, and normal waits 5 s after the surge. It is met only with JWTs, on the calm machine.
- A service's operation costs only about three refusals. A crowd of those soon comes faster than it can be refused, and its copies outlast it.
  `TestInASurgeADoorWorksAndRefusesTheRestQuickly` shows that on a doorway with the measured costs, and is expected to fail. It answers 52% of its capacity at twice that, and 41% at three times. At five times it answers 52%, with 8,351 refusals overdue.
  A refusal there costs 10.3% of an operation. So at five times, a door that refuses all the rest in time has at most 54% left for work, or 58% if the last second's refusals are left untold, as the test allows.
  The test demands 54% there, and 70% in the other two cases. A door with polls of 200 ms, and up to 512 starts and 3,000 refusals in each, passes all three. On real proxies, longer polls have lost, as told above.
- The refused return at half of the capacity, and from a window at all of it. With the usual load, that can be an overload again, as with the hot block.
- Not run: TLS, `record-sale`, and large fleets.

**Cost.** A checkout whose token is new to its proxy has no priority, which is true of every shopper who has just come from another proxy. While a door refuses, its polls are longer.
A client that closes only its own half gets 429 from a crowded door. A JWT is hashed twice.
A surge's first refusals come sooner, so some are refused who might just have been served.
