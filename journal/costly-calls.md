# Costly calls: a limit on real time, and a fair share of it

**The problem.** A review found three ways for one client to hurt the rest. Args of 256 KiB of `1e-330` held the core for 0.6 s, which
deposed the holder, and the origin then sent the call to its successor. One small call on ten such stored values caused 35 elections.
And 32 callers of `while True`, each properly stopped after a million steps, took a neighbour's p99 to 4.6 s.

These are three faults: a price was wrong, nothing caught a wrong price, and the holder served calls in their order of arrival.

## Wrong prices
`strconv` has a slow path for floats that are very small or very long. To find its siblings we timed about 170 loops and inputs
at the step limit, and sorted them by nanoseconds a step. An honest step takes 5 to 15.

| One call | Before: ms, MB of garbage | After |
|---|---|---|
| `float("1e-330")` in a loop | 951, 2 | 8, 0 |
| args of `1e-330` | 517, 3 | 8, 0 |
| `1 in [5e-324] * 1000` in a loop | 327, 814 | 2, 2 |
| `sorted([1, 5e-324] * 50)` in a loop | 102, 216 | 2, 2 |
| a big integer `in` a range, which prints it | 91, 49 | 12, 7 |
| `"%f" % 1e308` | 86, 15 | 15, 2 |
| a big integer `==` a float | 76, 138 | 3, 3 |
| integers that share a hash, as keys | 100, 1 | the same, so the time limit stops it |

An older note blamed big integers for 143 MB of garbage. The cause was any comparison of an integer with a float, for which Starlark makes
exact fractions of both. The first fix for that changed nothing in `x < 1`: comparisons with a literal had been left without a hook, as
"constant time". The encoder had no meter either, since its output is bounded, but a call may encode 17 values of 10 ms each.

The compiler parses floats too, and each proxy compiles a module in its core: 0.43 s for 256 KiB of such literals. That cannot have a limit
there, or a module would exist on some proxies and not on others. So the proxy that takes the deploy times it, and refuses over 0.2 s.

That a second look found a dozen more is the argument for the next section. A third look would find others.

## Real time
Only a call's effects are replicated, so a limit need not strike at the same point everywhere. It must not strike an innocent call,
though, because a rejection is final.

| Option | |
|---|---|
| elapsed time | a stopped or starved process would reject whichever checkout was running |
| a watchdog that cancels the interpreter | it would stop a call sooner, but needs a timer for each call or a ticker in an idle proxy, and cannot reach the decoder |
| procedures on other threads | the draft would have to be locked or copied, and waking a thread costs [more than a call](one-thread.md) |
| **the thread's processor time, read every 256 steps** | chosen |

The shell injects the clock (`clock.Stopwatch`). A thread's time takes a system call, so that is made once in a round that runs an
operation, and then once a millisecond. Readings in between add Go's monotonic clock. Without a clock, as in the stories, a step counts as 10 ns.

Even processor time can jump, when a hypervisor freezes a guest unseen or the collector makes a call help. So one lap of 256 steps counts for two
fifths of the limit at most. The price is that a new wrong price can run for three laps: at the 14 µs a number that began this, 5 ms.

We tried it on a process that shared one processor with four busy loops and was stopped for 70 ms of every 120. Of 38,000 checkouts none was
stopped, even by a limit of 0.3 ms. Of 190 calls of 600,000 steps, 28 took over 50 ms of elapsed time, and none was rejected.

The same clock now ends a round after 20 ms of operations, in place of two million steps. That also covers transactions, which have no steps.

## A fair share
We first meant to charge every call to its caller, and to serve the caller who had used least. That fails when one service's token speaks for all
shoppers, which is how Fletch is used today, and it needs a record for every caller. Guessing a call's cost from its procedure's past fails
when the cost is in the args.

A call is a pure function, so it can be stopped and run again for nothing but the time. So we do not guess. While costly work has had its
share, every call is *tried* with a limit of 0.3 ms. A checkout takes 0.02 ms and never notices. A call that needs more waits in its account's queue
(`internal/timeshare`). When there is time to spare, nothing is tried, and nothing runs twice. Only costly callers have accounts.

- **It waits without its objects.** As an ordinary waiter it would have kept them from every younger operation, for seconds. In return it
  may have to gather them again, and could lose its turn each time. So it pays when it is let go, and then runs to its end wherever it can.
- **The share is a quarter, and an account's wait grows with the square of its call.** The harm is in the length of a call that cannot
  be interrupted. With a quarter alone, calls of 50 ms would meet one in four of a neighbour's messages.
- **The holder does not refuse.** Another copy of the errand might still run. It tells the origin that the call is deferred, and the origin
  refuses later ones before they leave. It refuses as narrowly as it can, by account *and* first key, or else one shopper's bloated cart
  would get the whole shop's checkouts refused. Only at 64 waiting calls does it refuse the whole account.

**What it costs.** A procedure that honestly takes 1 ms now gets about 250 calls a second from one holder, where it could have had 900 by
making everything else wait (both by arithmetic). A checkout takes 13.7 µs without the clock, 13.9 with it, and 14.4 if it is alone in its round and pays
for the system call. The new prices are within the noise: 9.5 and 13.0 µs before, 10.2 and 12.7 after, for two kinds of checkout. All are the best of 12 runs
on a busy machine. `test/costs` shows the same allocations and messages. No call was deferred in 570,000 operations of `peak` and `hot-block` on 15 proxies.

## Operations that fell leaders
With both limits we know of none. But the origin cannot tell a poisonous operation from the others that were under way, so what it does must be
cheap for the innocent. After two leaders in a row have fallen silent with it, an attempt ends as unknown. Two, because five voters survive
that even if the operation crashes them. The client may retry at once, and only a third loss gets the ID refused, for 10 s. Each origin counts
for itself, so a client that goes from proxy to proxy can still do harm.

## The result
`fletch-lab attack`, 15 proxies on six cores of a busy machine, one run each: 8 s before, 20 s after. The neighbour's p99 is for its proxies' own
objects, and is 96 to 107 ms without any attack. On remote objects it rose by 25 ms at most.

| Attack | Before: elections, failed, p99 in ms | After |
|---|---|---|
| `spin`, 32 callers | 0, 0, 1,179 | 0, 0, 99 |
| `spin-shared`, on the neighbour's objects | 0, 0, 703 | 0, 0, 97 |
| `spin-everywhere`, 120 callers | 0, 0, 324 | 0, 0, 114 |
| `dear-steps`, which only the time limit stops | 0, 3, 5,115 | 0, 0, 97 |
| `float-args` | 10, 102, 10,353 | 0, 0, 97 |
| `float-values` | 10, 231, 10,353 | 0, 0, 96 |
| `many-names` | 0, 0, 130 | 0, 0, 99 |
| `almost-costly`, 256 callers | | 0, 0, 98 |
| `spin --size 2000` | | 0, 0, 128 |
| `almost-costly --size 2000` | | 0, 0, **913** |

`many-names` never reaches the core. It keeps the API busy checking JSON, and raised the remote p99 by 110 ms until the API got [its throttle](../internal/shell/api/admit/throttle.go).

**The last line was a miss.** Calls just under 0.3 ms are not shared out at all, so 2,000 at once are a queue of 0.4 s or more. With an empty
procedure the same callers left the p99 at 114 ms. A lower threshold only moves the line, and toward real checkouts, which must be able to use a whole
holder. We thought that it needed a limit on each caller's rate, but [overtime](#overtime) was enough.

The simulator has a clock that runs fast in some rounds of 15% of its seeds (`sim/processor.go`). With it in every seed, 1,000 seeds deferred 12,000 calls
and broke no promise.

## Overtime
On a faster machine `almost-costly --size 2000` no longer showed the miss, but more callers or fewer proxies did. It was mainly the neighbour's *local* p99 that
suffered, and by three times what the length of the queue explains. Both facts point to one place. A round takes other proxies' messages first, then its own clients'
requests, and last what earlier rounds postponed. A local request that came after the round had filled was postponed behind thousands, who got only what new arrivals left.

| Option | |
|---|---|
| serve the postponed first | fair in a sense, but then every operation of the neighbour waits out the whole queue, 0.3 to 0.6 s by arithmetic |
| a limit on each caller's rate, or calling a busy account costly | a shop's one token must be able to use a whole holder |
| a queue for each caller | the origin's gates, the work queue and the waiters would each need one, and each has an order that matters |
| **a full round runs up to 10 ms longer, 1 ms for each caller** | chosen: it refuses nothing, and keeps no record in a round that is not full |

Five regions on eight cores of a busy machine, 10 s unless it says otherwise. The neighbour's p99 in ms, alone and attacked. No run had an election or a failure.

| `almost-costly` | Before: local | After | Before: remote | After |
|---|---|---|---|---|
| `--size 2000`, 20 s | 100 → 126 | 99 → 101 | 173 → 208 | 172 → 210 |
| `--size 2000 --proxies 1` | 157 → 1,067 | 158 → 159 | 255 → 344 | 255 → 296 |
| `--size 3000 --proxies 2` | 97 → 1,589 | 97 → 98 | 169 → 213 | 170 → 206 |
| `--size 4000` | 97 → 1,908 | 100 → 115 and 99 → 99 | 170 → 231 | 172 → 254 and 173 → 211 |

In the first of the two runs with 4,000, half of the attacker's calls got a 429. The machine was busier, so they probably crossed the line of 0.3 ms.

**What is left.** About ten tokens together can use up the overtime. Requests from other proxies wait in the work queue, which knows no callers.
And among one caller's own operations, new arrivals still pass the postponed.

The timed simulator gives the same figures as before, second by second, for the first 20 s of `peak` and `hot-block` on 15 proxies.
