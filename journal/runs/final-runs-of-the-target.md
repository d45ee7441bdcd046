# The new target on rented machines: the final runs

## The questions, written before any machine was started
[The first runs](first-runs-of-the-target.md) showed a holder that was too slow by a third, and starved machines that stalled their regions. Neither shows in the simulator, and the whole sale collapses on 32 cores.

1. **Do the cuts to the holder's work carry the whole sale from 200 origins?** With 40 origins a write cost a third less, so that fleet cannot tell. The smallest that can has 200 proxies, a tenth of the other load and of the watchers, and all the carts.
   It is played up to four times, as the cuts land.
2. **Does `churn` now begin, and hold, on hundreds of one-core machines?** [Bug 862](../bugs/bug-862-everybody-asks-everybody.md) needs hundreds to show, and 32 cores carry 80. What is left of the first runs' allowance pays for 400.
3. **Does the final code hold on 400 proxies:** `record-sale` and `peak` three times each, and once each `brownout`, `crash-waves` and `flapping-region`?
4. **Do waits, memory, disk and traffic end level** after ten minutes with 20 million objects and 2 million connections?

## Before the final code
These cost 134 core-hours. [Their reports](reports/first-runs) are with the first runs'. Each that played passed its check.

| Run | Commit | All checkouts' p99 by phase, ms | Unanswered | Stolen: median, worst |
|---|---|---|---|---|
| the whole sale, 200 proxies | 8c59171e | never played: the lab kept loading through a proxy that diverted | | |
| the same | 937b7896 | 230, 460, 681, 491 | 10,439 reads | 11%, 67% |
| the same | 94effdb1 | 223, 380, 670, 358 | 0 | 4%, 42% |
| `churn`, 400 machines of one core | 3a118a58 | 474 | 0 | 10%, 73% |

## The final runs, of d5a93777
[Their reports](reports/d5a9377/README.md#the-runs-on-400-proxies) have their figures. `brownout` and `crash-waves` met their goals. `peak` missed its 220 ms, on hosts that were not quiet.

**`record-sale` is still not carried.** The first holder made 14,700, 12,700 and 17,700 writes a second, with a full thread. Among 200 proxies it had made all 18,000 at 71%. We do not know how much of that difference is the machines'.

In all three runs the stand-in then took 18,000 to 21,000 carts a second, but ran only 6,500 to 8,800 calls. Its queue stood at 1.5 s, which is when requests are dropped.
Two origins that we looked at each sent 45 to 70 again in a second. Checkouts pass that queue, so holds paid most.

The simulator shows something like it: `full-holder` with `--slowdown 1.7`, 14,000 seats a block, 1.2 million carts, a second phase of 20 s, and then a kill.
There the runs fall from 12,900 to 5,500 and resends rise **before** the kill, when holds begin to expire and blocks to sell out. After the kill it collapses. With `--slowdown 1.3` all is answered.
Our guess is that answers which never queued keep the windows open. It is not traced.

**`flapping-region` collapsed, and had not recovered 39 s after its last fault.** We gave it too little: its busiest region had two machines of six cores, which were three quarters busy before any fault, and its neighbour's two thirds.
The generators were late too. But the same machines had carried that load before the fault, so an overload that sustains itself is Fletch's own.

**Our own mistakes.**
- We released the generators while the third `record-sale`'s histories were being fetched. It is unchecked, and its figures lack 0.6% of the operations.
- The long run's report was never fetched, and is lost. We saw only that 19.9 million objects had loaded after 76 s.
- Machines stood idle twice. So the series cost 658 core-hours, of 600 allowed.
