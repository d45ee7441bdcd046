# Batches of calls

**The problem.** A hot holder had two threads, both nearly full: the core's, and a helper that [runs calls ahead](hot-holder.md). [Guest calls](guest-calls.md) empty the first, so they need
their procedures on more than one other. The same runner was to replace speculation, which is 600 lines and reaches into the work queue, the timers and the waiters.

## The runner
A batch has one order. Each call reads what the last earlier writers of its objects have left, and waits for those alone ([batch.go](../internal/core/timeshare/batch.go)).

| Choice | In place of | Because |
|---|---|---|
| a call's inputs are other calls' results, which never change | one cell for each object, as in the prototype | a writer need not wait for readers, and a call may run twice. So the core can take a call from a worker that has lost its processor, and can stop after any call |
| a count of missing inputs, and a bitmap of ready calls | a scan of the next 32 | an idle worker reads one cache line |
| the worker that frees a call keeps it | any thread takes any | the prototype had one block fall from 34,000 to 31,000 without that |
| no more workers than the batch has chains | all | the others would only spin |

## Measuring one holder
`fletch-lab holder` raises a sale's rate by 8% every 3 s on one cluster, and checks all that it has played. A run takes 45 to 75 s, where the script before it took five minutes.
That script's other cores were 77% busy. With 15 proxies for 20, and a tenth as many reads as writes for a third, they are 52 to 66% busy at the best step, and no other thread is half full.
With guests they reach 80% at 32,000, so this bed of 32 cores cannot show 50,000.

## The holder's own calls in batches: committed, and taken out
Commit dd60539d2 deletes speculation. Calls that have their objects line up within the round, and run as a batch while the core attempts them in order.
A result counts only if its attempt has the same values, since an earlier call may have found a receipt or been refused. That is 170 lines in place of about 800.

Both sides have [the cheaper procedures](the-shortcuts-own-values.md), and no guests. They ran in turn on a quiet machine of 32 cores, with new seeds, and all six histories were right.

| Writes a second | Speculation | Batches |
|---|---|---|
| the best step that held | 23,331; 23,685; 23,613 | **none** (21,087 of 21,853); 21,597; 22,022 |
| the most served in any step | 23,331; 24,580; 23,613 | 22,812; 23,860; 23,820 |
| the thread, at 22,000 | 80%; 72%; 81% | 97%; 92%; 92% |
| the process's µs for a write there | 100; 84; 88 | 93; 88; 85 |

So both are full at about 42 µs a write, but batches fall behind one step sooner. They were to replace speculation only if no slower, and so the next commit undoes that one.
We did not profile them. Three things are known to be back on the core's thread: expiries wait for the time as waiters, a round of fewer than eight calls runs them there, and so does the start of each batch while a worker wakes.

**With guests the balance is the other way.** One profile had the helper waste 8% of the process on the few calls that are left to it. When they became the default, [speculation went with nothing in its place](guests-by-default.md).

## What stands in the way
Without guests, the core's own 40 µs for a visit. With them, a round waits for its batch, and a batch lasts as long as the chain of checkouts on the event's counter.
In that profile the core ran nearly half of the calls itself, and waited a further 3% of the process's time. [Batches now overlap rounds](batches-between-rounds.md).

## The timed simulator
| Cost | Was | Is | Fitted to |
|---|---|---|---|
| 256 steps of a procedure | 4 µs | 2.5 µs | 15 µs of procedures for a write, in that profile |
| a byte of replies to guests, in an entry | 20 ns | 2 ns | nothing: replicas copy them, and decode none |

Its workers run beside the whole round. The tests that fill proxies got slower processors, by what procedures had been of their load, so none is easier.
Before the last 0.5 µs was added, a holder of 22,000 writes was charged 1.6 cores, and really takes 1.8 to 2.2. With guests it was charged 44 µs a write, and really takes 66 at 31,000.
The table has no collector and no spinning, so **it is now too kind to a holder with guests.**

## Four sections
[A plan](../lab/plans/four-sections.json) splits an event into four, each with its own counter and prices, and offers 100,000 writes a second. It was only simulated, on 10 regions of 8 proxies with four cores each, once each way.

| | |
|---|---|
| with guests | four proxies of the event's region held one section each. All was answered, checkouts' p99 was 239 ms, and the history was right |
| without, and with processors two fifths faster | it did not hold. The backlog reached 220,000, p99 was 3.4 s, and the sections migrated to the next regions |

Each holder had 25,000 writes a second. A real one holds 32,000 with guests and 23,600 without, which agrees with both rows.
