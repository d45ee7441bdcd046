# Bug 49: under `pull`, a hot object starved its writers, and waits stayed long after a rush

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation, 40 proxies wrote one object 2,000 times a second, and 2,794 of 20,000 writes were not served within 30 s.
And a minute after three seconds of rush, the median checkout waited 1,704 ms, and not 269.

**Causes, and their fixes.**
1. An operation took a place in the window of the shelf where its object was last seen, which never sees it. The wait for a lap counted as silence, and closed that window.
   It now uses its origin's own window, and leaves it while it waits for objects.
2. A want could stay one stop behind the object for as long as a few neighbours kept it on tour. Seven shelves then had it to themselves.
   A repeated want now leaves a copy at each stop where it misses the object (`pull/missed.go`).
3. A touring object spills receipts at each stop. Its waiters had to search those archives, and the object left meanwhile.
   It now carries 4-byte digests of the IDs that it has spilled in the last 5 s, and only a match is looked up.
4. After a rush all busy objects stayed in one train, held together by guessed wants. Its lap was over a second, so clients sent copies, which took carts from their originals.
   A guess now couples nothing, and a likely copy goes to its first key.

The slowest write of that test now takes 4.4 s, and no attempt fails. On 18 real proxies the median write took 5.5 s before fix 3, and 0.84 s after it. That is one run each, and the machine was busier in the first.

**Tests.** `TestUnderPullAHotObjectStarvesNoneOfItsWriters`, `TestUnderPullOnlyARepeatIsLookedUpAmongTheReceiptsJustSpilled`, `TestASpillMayHaveEveryIDThatItArchives`, `TestUnderPullWaitsReturnToNormalAfterARush`.

**Cost.** A spill has new fields, which is a change of format. They stay empty under `adaptive`. Under `pull` they add about 50 KB to the parcel of an object that is written 2,000 times a second,
and are not counted in the memory budget. With fixes 1 and 4, checkouts' slowest 1% in a simulated `gridlock` went from 3.1 to 3.9 s.

**What failed.** Coupling only what half of the wants name also ends the train, but more than tripled the median of `gridlock`.
