# A hot holder: cheaper visits, and procedures that run ahead

**The goal** was 24,000 writes a second on one block. One run at 400 proxies had given 13,000, where the first version had done 24,000 to 29,000 on other machines.
**The holder is now about 1.4 times as fast if its machine has a processor to spare. On the machines that we timed, that is still short of the goal.**

Real figures are from virtual machines of 32 cores that ran all proxies and the generator, so waits there mean little. Old and new ran in turn.

## Had it become slower?
Hardly. With 60 proxies on one machine, the first version (423eff5) did 10,584, 10,244 and 7,032 writes a second, and df90774 did 9,690, 8,830 and 8,450.
The host took 377 s of processor time from the slowest old run, under 9 from the other two, and 52 to 109 from the new. So later work cost at most about 15%, and the rest of the gap is the machines and the
shape. Companions' votes and the sample of operations were about 1% of the profile together.

**A wrong guess:** 1.09 cores looked like a holder that the throttle kept idle. We printed its rounds, and it was 96% busy. Its one thread took 80 µs for each write:

| | Share of the thread |
|---|---|
| the procedure, with JSON in and out | 39% |
| the cart's take and give, in the draft and again when they commit | 25% |
| receipts, statistics and the answer | 13% |
| receiving, decoding what couriers relayed, queueing | 12% |
| proposing, sending, ticks | 11% |

A call that takes 6 to 11 µs in a benchmark took 29 there. The other parts seem as much slower, so we blame shared and virtual processors, without proof.

## Work that a visit did not need
In the timed simulator's profile of the holder (`-tagfocus proxy=NAME`), these took about a fifth off all but the procedure:
- A cart was sorted into the draft's keys and out again. Visitors are now sorted only when a sweep begins.
- The hot block's dependency set joined each new cart's, so the path to its root grew with every operation.
- What a courier relays is now decoded where the packet is read, and encoded into one buffer.

Smaller ones came after that profile: a busy shelf's entries were too large to be reused, and young forwards were looked up for nothing.

## Running ahead
Nothing else was large but the procedure, and calls on one object depend on each other. But they do not depend on the rest of the work. While there is a backlog,
the queue already shows the next calls and the carts that they bring. So a helper runs them on another processor, each on the results of those before it
(`timeshare/speculation.go`). At a call's turn the core compares the code, versions, values and any `ctx` that it read with the real ones. If all are equal it takes the
result, which a pure function would have given anyway. If not, it runs the call itself. Custody, the log and the wire are unchanged, so the Spin models are too.

| Timed simulator, 200 proxies, `--slowdown 0.6` | Runs a second | Wrong guesses a second |
|---|---|---|
| before | 28,500 | |
| with a helper | 30,700 | 280 |
| and the holder's own clients queue too, and waiting operations run before the plan is made | 38,200, of 40,000 offered | 150 |

One wrong guess spoils all after it, and the first version had two in every round. Most that remain are parcels that arrive out of their lane's order.

The helper never holds the core up. Whoever is free runs the next step, and after half a millisecond without progress the core goes on alone. It needs three cores and a
backlog, so it does nothing for `hot-block` on one core. `TestSpeculationCostsOnlyTime` runs it under faults.

**What it broke.** Work that was lined up for the helper did not count as waiting, so the lag seemed shorter. The simulator's rush was then no longer throttled.
Mending that was not enough: the throttle had only just caught that rush before, as it waited for a rate with a memory of two seconds. It now takes its own measure sooner.

## Measured
| Writes a second | Old | New |
|---|---|---|
| just before and after this work, as the holder counted them over 4.5 s; histories not checked | 10,084, 12,435, 10,716 | 16,618, 16,012, 19,156 |
| cf69127 against all that came since, as shoppers counted them over 10 s, all `ok` ([reports](runs/reports/hot-holder/README.md)) | 11,218, 12,937, 12,537 | 16,711, 18,406, **9,662** |

In that last pair the host took 314 and 409 s of processor time, against 24 to 61 in the others. The new code had the worst of it in its sale. We cannot rule out that a helper
also does harm on a machine that starved. The holder used 2.0 cores in place of 1.4. Its thread still spends a fifth of its time on calls, waiting for the helper or running them itself.

## What `peak` costs
| µs an operation | cf69127 | Later |
|---|---|---|
| at first | 635, 618, 606 | 709, 659, 623 |
| the borrowed processor mended, and huge pages from birth | 683, 661, 644, 649 | 694, 666, 640, 673 |
| the first of those, and the work on a leaner `peak` | 704, 684, 687 | 653, 665, 701 |

In the last line checkout's p99 was 177, 178 and 180 ms before, and 176, 177 and 185 after. The third pair is the starved one. So `peak` is no slower and no dearer, within the noise.
Its largest proxy has 10% more memory.

The first line's cause was in the shell. Enlarging the heap's pages [had been spread over seconds](memory.md), and kept a borrowed processor all that time. All work costs more on two.
Having the heap born on huge pages would also save their copying, 5% of a short run's profile. It showed no clear gain, and lets a page fault wait for the
kernel to compact memory. In one run on an overloaded machine it stalled for 9 s where the old code stalled for 2, so we left it out.

## Not done
- **Profile-guided optimisation** gained 5% of a call, and would rebuild every dependency.
- **An evaluator of our own** might save a third of a call. It would replace a well-kept library in the part that must withstand hostile code.
- **Keeping the hot object decoded** would save about 4% of the thread, and something of one call would outlive it.
- **Batching visits for each origin.** At 400 proxies an origin sends one in 20 to 30 ms, so there is nothing to batch. Only a region's hub could, and it would need custody of the carts. [It now has that](the-tree.md).
- **No forward for a cart that goes home** would save 3%, but its home may already have told the bucket of the loan.
- **Sending on another goroutine** would take 4% off the thread.

What is left is flat. A visiting cart is entered in and removed from about a dozen maps, and lookups are a fifth of the thread. One record for each visitor is the next thing to try.
For a real sale, [allotments](allotments.md) avoid the visits altogether.
