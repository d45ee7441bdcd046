# A second reading of the promises

Somebody who had written none of the code listed what the documents promise at c2f9748cf, and only then opened [the audit's list](../../audit/PROMISES.md).

## What the audit lacked
| Gap | Now |
|---|---|
| Its load never sent `Fletch-Sent`. All of Fletch's clients do, and a dated request skips a round trip of proof. So its verdicts under load were about the path that they do not take | half of all attempts are dated, and a few of those falsely |
| `upgrade` never raised the cluster version | `upgrade-raise` |
| No ID had an epoch, and `recover` lost no write | `recover-review` loses acknowledged writes under load, and sends them again |
| The feed's checks were in its scenario, where no test could doctor what they saw | they judge the record |
| 26 promises had no row | 17 of them have a scenario, and nine name their tests |
| Eight more rows had no scenario: IMPORT-1, RUSH-2, NET-2, CLIENT-5 to 7, PROC-12 and 13 | they have one |

[Each new check fails on a doctored record](../../audit/promises/check/features_test.go). Single answers, such as an exit code, share one check, and waits another.

## What it found
**While a shelf was being recovered, requests for its keys waited out their whole timeout:** 6.0 s of 6, where a stranded shelf refuses in 0.7 s (TIME-3). `recover` had timed only the refusals before the command. That is [bug 990](../bugs/bug-990-slow-refusals-during-a-recovery.md).

**LIVE-4 had held by luck.** `three-deaths` broke it in two runs of ten at 69bb45983 and cef3c6593, and in none of eight at c2f9748cf. In the second, a new holder waited for a stranded partner, as the guarantees allow and that row does not. The first left no status.

The other new rows held, and no answer was wrong.

## Promises that the shorter manual had lost
None of these changes since 1261a67a had a line in the changelog.

| Dropped or weakened | |
|---|---|
| A group never goes back to earlier voters, and erases a replica only once it does without it. No region has half of the voters during a swap | put back |
| Two regions serve on even once the third's proxies are removed | put back |
| A backup is an instant of the one order, and has the setup of that instant | put back |
| After an outage's first 2.5 s, attempts on healthy objects have their whole timeout | put back |
| A shopper of the example cannot set or dodge a price | put back |
| Two limits: a disk counts as old until it has caught up, and under `pull` a starved operation waits for one more shelf | put back |
| The door refuses within half a second. It had become "less than a second" | put back |
| A write to a stranded shelf gets 503. One that has left before its proxy knew the shelf now gets 504, once | the manual is right |
| An atlas is taken on the authority's word only from a known address. After a start, a chain of members' signatures now suffices | the manual is right |
| Each other token gets 1 ms of a full round. A new shelf's first voters are sure. Two disks from before a shelf make it wait | left out, as details of mechanisms |

## Where this reading was wrong
- **"Twelve writers make a holder busy."** At about 250 writes a second, a write after a pause took 0.5 to 1.1 s on full cores. The changelog's 150 ms needs [over 1,000 a second](../beats.md), so `quick-failover` now makes sure of that rate.
- **"A few large calls fill an endpoint's quota."** Those are costly, and ran about once a second. Many small ones fill it, at 2,304 messages of 16 kB with 512 MiB.
- **"The machine is quiet."** A whole run at c2f9748cf shared it with builds and benchmarks, at a load of 240, and was stopped without a verdict. It had ordered 27,829 operations with no wrong answer, and broken seven rows about waiting.
  Ten of the scenarios that broke were played again with room, on that commit or a little later, and broke nothing. One of them, `load-fleet`, was stopped before its end.
