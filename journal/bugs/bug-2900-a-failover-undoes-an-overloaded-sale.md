# Bug 2900: a failover can undo a sale whose holder is overloaded

State: open

**For users.** If a sale asks more of its holder than that can do, and its region is then cut off, the successor may serve far less for as long as the load lasts. No answer is wrong. Leave holders a quarter to spare, or use [allotments](../../docs/allotments.md).

Found by: [`flapping-region` on 400 real proxies](../runs/where-the-time-goes.md)

**How it shows.** In the timed simulator, whichever proxy holds the sale is 14 times slower than the others, and its region is cut off for 3 s. Nine seconds later the cluster answers far fewer operations than before the cut.

**Cause.** Retries no longer feed the backlog, but first tries do. Each origin has dozens of windows that lead to the holder, and all begin wide. Its rounds then take half a second,
the sale's objects leave for other shelves, and calls come with their carts and not as guests. Wants and parcels take most of its time.
[The journal](../a-weak-holder.md#the-fourth-collapse-retries-through-windows-that-were-never-full) has the figures, and what was tried.

**Test.** `TestAHolderThatIsAskedTooMuchServesAsMuchAfterACut` is expected to fail.
