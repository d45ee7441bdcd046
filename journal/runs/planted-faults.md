# Faults planted for the audit

The audit said "held" of the gate, of guests and of archives. Could it have said anything else? Somebody who wrote neither the product nor the audit
built proxies with deliberate bugs, and played the scenarios on them, before and after strengthening those.

## What it caught
| The bug | Where | The audit as it was | Now |
|---|---|---|---|
| A read does not wait for a guest's reply | `Pins.HoldRead` | caught: STALE-1 | the same scenario |
| A home's new leader drops the writes of a reply | `Home.store` | caught: ONCE-2 | the same scenario |
| It drops the reply's receipt | `Home.store` | caught: ONCE-3 | `guests-heirs` too |
| A host declines a recalled party that it has served | `Host.OnParty` | caught: ONCE-3 | `guests-heirs` too |
| One in 50 writes that the gate refuses runs | `passage.refuse` | **missed** by `rush-adaptive`, `ping-pong-adaptive` and `sell-out` | `gate`: STALE-2 |
| One in 50 that are diverted runs | `Server.admit` | not played | `gate`: STALE-2 |
| An archive's marker is written without its condition | `Job.put` | caught twice in two | twice in two |
| An archive does not wait for PostgreSQL's disk | `session.attempt` | **missed** twice in two | twice in two |
| A row is deleted before its value is back | `Job.begin` | **missed** once in two | twice in two |
| A lease lasts 0.3 s too long | `LiveFor` | not played | `frozen-busy-watch`: too long in six of six. Four of those gave no verdict, on full cores |
| One timeout in 100 is a second longer | `parseTimeout` | not played | `short-timeouts`: TIME-1 |

**The gate.** The rushes fill a holder, and not a gate. `gate` gives two proxies 6% of the time, so that 3,000 clients are enough. Most that are refused never ask again, since a retry would hide an effect.

**Archives.** Random kills and crashes seldom hit a window of a millisecond. A third operator who is killed sooner, about 120 kills a run, still missed the deleted row twice in two.
What works is to aim: crash the database just after a command has ended, and kill a command while a server holds its writes.

## The late answers were the checker's
At 4402b22a, TIME-1 broke with an answer after 1.2 s, for a timeout of 168 ms. Its record was not kept. Two guesses fitted that number, and nothing bore them out:
a SYN that is sent again after a second, and the 1.2 s after which an attempt fails fast. The shell keeps the timeout by a timer of its own.

On overbooked cores, answers came late from several proxies in the same moment. The checker is one process, which carries every link and every client.
So it now asks the kernel when a connection's last bytes left and came. In sixteen runs of `backup-weather` and `short-timeouts` on six cores:

| | |
|---|---|
| Attempts | 315,015 |
| Answers that the checker saw over 0.5 s late | 6,347 |
| Those over 0.75 s late while it did not take the machine for slow, which would have broken TIME-1 | 145 |
| The latest answer by the kernel, beyond its timeout | 285 ms |
| Attempts that the checker gave up, all while the machine was slow | 29 |

A first version subtracted the kernel's times from the checker's. It blamed a proxy for two answers, most likely since the checker can stand still between those readings too.
The same runs broke BACKUP-4 once: with links that the checker delayed, a backup started again until its 30 s were over.

## The lease of 2.127 s was the scenario's
It dated the stream by a poll, which came 246 to 430 ms after the answer's head. [The changed tests](../changed-tests.md#the-audits-lease-its-timeouts-and-its-archive) have the new measure.

## What did not work
A whole run with `-cores 11` on six cores was stopped after ten minutes. Clusters did not even settle, and three scenarios broke rows by waits and 503s.

## What the whole check then found
On 23c43b2b it broke LOAD-2. Repeats showed 504s in a rush without any fault, and LOAD-4 broken too. The cause was 244e0051, which ran a swamped holder's calls in a batch. 5ed3a3f2 takes that out.

| Two runs of `rush-adaptive` and `rush-shares` | 504s | Median wait of `high`; of `low`, in ms | Served, of the small caller; of the large |
|---|---|---|---|
| The parent of 244e0051 | 0, 0 | 151; 458, and 129; 380 | 18,607; 20,899, and 25,244; 27,663 |
| 244e0051 | 1,120, 144 | 144; 165, and 135; 147 | 3,928; 30,530, and 4,211; 40,650 |
| 23c43b2b, with no call lining up | 0, 0 | 146; 421, and 130; 356 | 19,562; 20,898, and 26,041; 27,672 |

The check nearly missed it. `rush-adaptive` still held in all five repeats on builds with that commit, and does not count 504s. `rush-shares` took its first, unfair play for one with room for all, and held at its second go.
