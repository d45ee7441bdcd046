# The new target on rented machines: the final runs

## The questions, written before any machine was started
[The first runs](first-runs-of-the-target.md) showed a holder that was too slow by a third, and starved machines that stalled their regions. Neither shows in the simulator, and the whole sale collapses on 32 cores.

1. **Do the cuts to the holder's work carry the whole sale from 200 origins?** With 40 origins a write cost a third less, so that fleet cannot tell. The smallest that can has 200 proxies, a tenth of the other load and of the watchers, and all the carts.
   It is played up to four times, as the cuts land.
2. **Does `churn` now begin, and hold, on hundreds of one-core machines?** [Bug 862](bug-862-everybody-asks-everybody.md) needs hundreds to show, and 32 cores carry 80. What is left of the first runs' allowance pays for 400.
3. **Does the final code hold on 400 proxies:** `record-sale` and `peak` three times each, and once each `brownout`, `crash-waves` and `flapping-region`?
4. **Do waits, memory, disk and traffic end level** after ten minutes with 20 million objects and 2 million connections?
