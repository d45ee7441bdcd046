# Reading the time without a second round trip

## The problem
Since [bug 160](bugs/bug-160-ctx-now-after-a-freeze.md), a call that reads `ctx.now` first asked a quorum for its clocks. Every real hold and checkout reads it.
It also ran twice, and could not [run ahead](hot-holder.md) on a hot holder's helper.

## What is possible
The holder must learn that it has missed no freeze, from a right clock that was read after the call was sent. Its own region may have been frozen with it, and the next is a round trip away.
So either the commit does the check, or the request brings a clock along.

| Option | Median; p99 of checkouts, ms | |
|---|---|---|
| ask a quorum first | 46.6; 233.6 | as it was |
| the clocks of the cart's voters, read as its give commits | 46.2; 213.4 | an earlier prototype. Calls within a region gain nothing |
| keep the entry out of all logs until a voter abroad has checked it | 26.0; 227.1 | an earlier prototype, on top of that one. Couriers need the copies at home first |
| check after an ordinary commit | | unsound: a new leader cannot tell whether the entry was answered |
| **the request's date** | **23.5; 209.0** | chosen |
| the plain shop, which reads no time | 23.5; 210.3 | |

All are single runs of `peak` in the timed simulator. The two prototypes ran on 400 proxies, where the plain shop had 23.6 and 211.8. Their code was not committed. The rest is
`--regions 40 --proxies 2 --scale 0.1 --seconds 0.2`, where an operation also went from 638 to 603 µs.

## Why the date
Trusting the ID's date or the origin's clock had been rejected, since one clock can be frozen. But requests have since been [dated](dated-requests.md), attempt by attempt,
and the promise of no stale read through a recovery already rests on that date. The check takes the later of the client's date and the origin's time, so three machines must miss the same freeze.
A date that is over 2 s behind the origin's time counts as none, and a date never moves the time ahead.

**It is a new assumption,** and [the guarantees](../docs/guarantees.md#clocks) state it. A service that shares a virtual machine with the holder, and is frozen with it, can be told the old time for about one round trip after the thaw.
It can have the old promise by leaving the header out. Follow-ups and undated calls still ask a quorum.

A call that runs ahead now keeps the time that it was planned with, for up to 100 ms. Otherwise every guess would be wrong by a millisecond.

## Elsewhere
The same build with this check and [rushes](rushes.md) turned off, and on. These are the last phases, simulated once each, on 40 proxies at a tenth of the scale.

| Median; p99 of checkouts | Off | On |
|---|---|---|
| `gridlock` | 147; 260 | 124; 193 |
| `baskets` | 53; 316 | 30; 309 |
| `follow-the-sun` | 47; 203 | 24; 176 |
| `hot-block` | 66; 226 | 37; 200 |
| `peak` under `pull` | 48; 456 | 25; 449 |
| `surge`, its busiest phase, on 15 proxies | 47; 244 | 25; 180 |

That `surge` was scaled too far down to overload anything, so it says nothing about recovering from one.
