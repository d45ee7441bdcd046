# Calls that are no guests

**A sale that cannot have guests takes about 15,500 writes a second, where it took 13,700. That is one run, and still a fifth less than 86c36ac3.** [The batches](#the-lineup-was-taken-out) that brought it to 19,600 broke two promises.
[Guests](guests-by-default.md) had replaced what made visits fast, and [a smaller core](a-smaller-core.md) the shelf's hash table. Every sale visits until `raise-version 4`.

## Where the time went
In the timed simulator's profile of the holder's own code, procedures were 18% and the tree of forwards 16%. The rest is flat, and mostly misses of the caches.

## What each part gains
`fletch-lab holder --cluster-version 3` on a quiet machine of 32 cores. Each row adds to the last, and is **one run**, with steps of 8%. All histories were right.

| | Lines | The best step that held | The thread, µs a write | With `--hot-first` |
|---|---|---|---|---|
| b5aedd17 | | 13,744 | 71 to 73 | |
| **Visitors' forwards in a map** | 50 | 15,492 | 62 to 68 | none; 14,569 served |
| **Procedures in batches**, as in dd60539d2 | 185 | 17,849 | 51 to 57 | |
| The queues of visits, which 949d56a3 deleted | 210 | 20,506, after a step of 19,549 that did not | 49 to 54 | |
| The shortcuts that 8330c888 deleted | 85 | 20,563 | 46 to 51 | 15,793 |
| 86c36ac3 | | 19,153 | 45 to 59 | 17,506 |

The map is kept. The batches were rewritten in 135 lines as *the lineup*, 244e0051. It took new requests and those that had waited for the time, and no other waiter.
So it needed no second way to attempt a request. The runs do not tell the two forms apart.

The last two would probably close the gap, for 295 lines that no sale with guests uses. One of the shortcuts also assumes that every run wakes its objects' waiters, which a guest's does not.

## In turn with 86c36ac3
The host withheld up to 38 core-seconds of a run. The searches began at 18,360 and 17,000.

| At cluster version 3 | 86c36ac3 | With the map and the lineup |
|---|---|---|
| The best step that held | none; 21,186; 19,694 | 17,000; none; 16,984 |
| The most served in any step | 18,474; 21,997; 19,694 | 18,086; 16,696; 17,092 |
| Core-seconds withheld | 32; 1; 37 | 1; 19; 38 |

That build still hashed every forward. 244e0051 ran half an hour later, and **not in turn** with 86c36ac3. It held 16,901, 19,573 and 19,563, with 9, 1 and 6 core-seconds withheld.
With `--hot-first` it held 17,345 in one run. All histories were right.

## The lineup was taken out
It passed the stories, 1,000 fresh seeds and the whole gate, and a tester found no wrong answer in it. [The audit](../audit/README.md) then played a rush on one object, with no fault. Each column is two runs or more:

| | Its parent | With the lineup |
|---|---|---|
| Calls that got 504 after 3 s | none | 144 to 1,120 |
| Waits at high and at low priority, ms | 129; 380 | 135; 147 |
| What a modest token and a greedy one were served | 25,244; 27,663 | 4,211; 40,650 |

By our reading, a call that lines up has passed the work queue before its procedure has used any of the round. If the round then fills, it waits at its object, where there are no priorities or shares, and its window does not learn of the wait.
A second try must charge a call to the round as it lines up. **The gate has no test that noticed this.**

## What failed, or was not built
- **Hashing every forward** made a new term copy a retiring shelf's. `TestNoRoundOfALeaderGoesOverAWholeShelf` caught that.
- **Lining up while a batch of guests runs** put a write behind that batch. That was right, but no story then reached the batch's second run. Such a call is served at once, as before.
- **A lineup of 128** served 18,806 at most, which is no clear gain, and doubles what a round may take on.
- **Guests whose first key is hot.** That key has the receipt, so the host would have to search and store it, and the home could no longer stop a copy. It is another protocol, and does nothing for version 3.
- **A value of 189 KB** still takes 0.8 ms to change. No function has over 7% of that, so nothing was tried.

The storefront's `join` and `mark` still visit, and have this lower ceiling. They were not timed. Its holds and the tutorial's are guests, and their checkouts need no hot object.

## With guests
**The goal of 50,000 is still missed.** Two searches began at 50,200. One held that step, with 50,179 served. That of 244e0051 did not, with 48,055. One from 44,000, with the first batches, held 46,715.
No older build was played from 50,200, so none of this shows a gain.
Three workers in place of two served 48,879. The thread still spends 31% running or awaiting guests' procedures, and the bed's other cores are 82% busy.
