# A benchmark that is a real shop

**The problem.** The lab's shop flattered Fletch. No hold expired, no checkout read the time, and all shoppers shared one token, while the storefront does all three.
On the simulator, reading the time alone had doubled the regional median.

## What it costs
The proxies of 1261a67a, 40 of them on one quiet machine, two runs each. [reports/real-shop](reports/real-shop/README.md) has the rest. These are the figures to beat.

| | `exact` | `plain` |
|---|---|---|
| `peak`: checkouts' median; p99, in ms | 72, 71; 261, 255 | 29, 30; 193, 195 |
| `hot-block`: checkouts' p99 | 657, 647 | 349, 303 |
| `brownout`: checkouts' p99; never answered | 9,026, 9,766; 1,374, 9,267 | 3,398, 2,971; none |
| `capacity`: operations for each core-second | 3,783 | 5,821 |

The three changes were not measured apart. `--jwt none` takes the tokens out. We had expected a slower median, and not that `brownout` would turn from slow into
unanswered. In `peak` 98% of the expiries find nothing left to do, so a way to cancel a timer would save nearly all of that work.

## Checking calls whose context is hidden
The checker replays every call, so it needs the time that the call saw and the follow-ups that it made. A service token is told both. A user is told neither, on purpose, and
the shop had to run on proxies that were already released.

| Option | |
|---|---|
| tell users, behind a switch | no released proxy has it, and the benchmark would not measure what ships |
| ask for each call's receipt afterwards | no route gives a user's receipt to another caller |
| let the checker guess the time | it is in the cart's value, so it must be exact |
| **the shop's results name them** | chosen. A hold says `at`, `until` and `timer`, an order `at`, and a checkout that came too late says the time. A real shop would show most of that anyway |

The lab rebuilds the context from those, and the replay must give the same result and the same follow-up. So a run still fails if an expiry runs twice, early or never. What it loses: a hold or a checkout
that ran, and whose outcome is never learned, cannot be replayed. That fails a right run, and passes no wrong one. The library of allotments makes follow-ups that its results do not name, so events with
allotments keep the service token.

Receipts last five minutes, so a long run now asks about expiries during the play. A restored backup now has expiries pending, so the lab applies them to the backup before it compares.

## Shoppers who do not come back
A checkout took the oldest hold. A sale that makes more holds than it uses (`hot-block` has 45 to 35) would soon have its oldest always 20 s old, and every checkout would race its timer. Most would be
rejected, and rejections are left out of the percentiles, which would flatter Fletch again. So a shopper forgets a hold after a quarter of its time. A checkout that still waits until its hold has run out stays in the percentiles.

## One source or two
A frozen copy of the old shop would have been 220 lines twice, and the mutations would have guarded only one. The plain shop is the same file with `TIMED = False`. Its results are unchanged. Its procedures take a few more steps.

## Other programs, by `--fletch`
We assumed that the lab could already drive the baseline. It could not: it wrote the first proxy's folder itself, in its own format. Now the named program runs `fletch init`. The baseline also has no
access rules, priorities or `ctx`, so the lab drops those from the source that it deploys, and replays the source as it is.

## Loading and reading back
217,000 objects on twelve proxies that share two cores, on a busy machine, one run each:

| | Load | Read back |
|---|---|---|
| 16 under way at each proxy; single reads | not measured | 140 s, on another day |
| 96 under way; 16 gets to a transaction | 28 s | 4 s |
| **48, and at most 250 ms after a refusal** | 18 s | 4 s |

With 96 the proxies refused some, and the last thousand objects waited ten seconds on `Retry-After`. What is left looks like the proxies' own work: the rate was about 13,000 objects a second with either width.
With 32 quiet cores, 200,000 objects load in 2 to 3 s and are read back in 1. Every run of the exact shop also waits 20 s for its last expiry, since the books balance only when nothing moves.

## `capacity`
Holds of 20 s would make the expiries lag four steps behind, at 64% of their due rate. So the search uses holds of one step, and the checked run that follows uses the real ones. They agreed: 264 and 255 µs an operation for
`exact`, and 172 and 160 for `plain`. At that rate the exact shop was already refusing some reads, and 3.3% of operations waited over a second.
