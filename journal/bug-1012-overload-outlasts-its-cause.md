# Bug 1012: an overload outlasts its cause

State: open

Found by: a review of the design, with a surge on one machine

**How it showed.** Six proxies on two cores serve about 5,500 operations a second, most of them with a JWT that is new to its proxy. They were offered 2,600, then 13,000 for 10 s, and then 2,600 again.
They answered 654 a second in the surge, and under 400 for the 24 s after it.

**Causes, and what was done.** [The design's file](the-door-before-the-token.md) has each step's numbers.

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

**What is left.** The aim is 70% of the capacity, quick refusals, and normal waits 5 s after the surge. It is not met.
- Offered five times the capacity, a prototype answered about two thirds of it. But it could not refuse the rest as fast as they came, and waits were still long 14 s later.
  `TestAtFiveTimesItsCapacityADoorWorksAndRefusesTheRestQuickly` shows that on a doorway with the measured costs, and is expected to fail.
- In a surge's first seconds, many operations that were let in take over a second, so their clients send copies. Where they wait is not traced.
- Not run: TLS, service tokens, a hot block, a failover near capacity, and large fleets.

**Cost.** A checkout whose token is new to its proxy has no priority, which is true of every shopper who has just come from another proxy. While a door refuses, its polls are longer.
A client that closes only its own half gets 429 from a crowded door. A JWT is hashed twice.
