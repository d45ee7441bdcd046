# Bug 2900: a failover can undo a sale whose holder is overloaded

State: open

**For users.** If a sale fills its holder, and its region is then cut off, the successor may serve far less for as long as the load lasts. No answer is wrong. Leave holders room to spare, or use [allotments](../../docs/allotments.md).

Found by: [`flapping-region` on 400 real proxies](../runs/where-the-time-goes.md). [Its latest run](../runs/the-proof.md#flapping-region-ends-but-costs-too-much) recovered

**How it shows.** In the timed simulator, whichever proxy holds the sale is 13 times slower than the 47 others, and its region is cut off for 3 s. The cluster answers 4,800 operations a second before that, and 500 nine seconds after it.
Among 400 proxies, a holder that is seven times slower collapses too, although it was keeping up before the cut.

**Cause.** Origins hold their retries back once an answer has shown them the queue, but nothing bounds first tries. Each origin has dozens of windows that lead to the holder, and all begin wide. Its rounds then take half a second,
the sale's objects leave for other shelves, and calls come with their carts and not as guests. Wants and parcels take much of its time. Each further change of leader brings all requests again.
[The journal](../a-weak-holder.md#the-fourth-collapse-retries-through-windows-that-were-never-full) has the figures, and what was tried.

**Test.** `TestAHolderThatIsAskedTooMuchServesAsMuchAfterACut` is expected to fail.
