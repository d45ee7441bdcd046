# "Sold out" on the cart's shelf

## The problem
Stock bounds a sale's successes, but not its rejections. Each rejection carried its cart to the holder and back, so one thread bounded them: 43,000 a second with the plain shop.

## The options
| | |
|---|---|
| a copy of "sold out" in each region, under a lease | rests on clocks, which [bug 8](bugs/bug-08-frozen-holder.md) ruled out, and makes each released seat wait |
| [allotments](allotments.md) | the shop must be written for them |
| the origin rejects on a fresh read | leaves no receipt, so a copy at another proxy could succeed |
| **the cart's shelf rejects on a fresh read** | chosen. [rejections.go](../internal/core/exec/rejections.go) has the argument |

An earlier prototype merged only reads of the same list of keys. Forty blocks make hundreds of such lists, so this one uses [shared reads](rushes.md). It also covers calls that read the time,
calls that find their keys, and follow-ups. Most expiries find that their hold has been bought, and would otherwise add almost half again to the holder's work.

A guess costs a run at the cart's shelf, and a wrong one a second crossing. So calls are tried only while the holder reports 500 rejections a second. Shared reads tell it of those that it no longer sees.

A read from a shelf that was frozen through its recovery could make a wrong rejection final. We first meant to pass it through the gate for dated requests.
But every shelf logs a loss before anything is revived, so the receipt's own place in the log is the proof, and needs no clock.

## Measured
Single runs of the timed simulator on 200 proxies, at 100,000 calls a second on 40 blocks, with the real shop.

| Plan | Answered | Rejections' p99, ms | |
|---|---|---|---|
| `sold-out`, from its fifth second at that rate | all | 340 | the holder uses about 0.4 cores |
| `sold-out`, before that | 87,000 a second | 4,500 | while its 60,000 seats last, five times more calls would succeed than the holder can take |
| `seat-taken`, with 1,100 successes a second | all | 341 | 18,000 calls a second still visit |
| `seat-taken`, its first three seconds | 96,000 a second | 691 | |

In `seat-taken` no counter ties the blocks, so they spread over several shelves. We think that some of those then fall below a rush, which would explain the visits.

On eight real proxies with lowered thresholds, 1,400 calls and 4,100 reads a second and a killed holder, visits fell from 1,092 a second to 23. All 149,443 operations were checked.
With production's thresholds that load starts no rush, since reads that merge at their origins count once.

**What failed.** At first 28,000 shoppers gave up while the fleet was idle. They had been refused during the rush, with turns reckoned by the holder's pace. `Retry-After` is now bounded by how long refusals have lasted.

## Not done
A transaction whose condition fails still visits, since an old value would make a right condition look wrong. So does a call that names its hot object first, or whose cart has an uncommitted change, and a follow-up that uses `ctx.need`.
