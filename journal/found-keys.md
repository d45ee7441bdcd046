# Keys that a call finds

## The problem
A caller had to name every key. So a checkout cost a read of the cart first. "The best four seats of 200 blocks" meant reading a summary, guessing a block and
trying again: a new user's 1,000 buyers, 200 at once, needed about 2,800 tries, with a p99 of 6 to 14 s.

## The design
`ctx.need` takes any object that is on the call's shelf. If one is missing, the run is thrown away and the request gathers the found keys behind its named ones.
Queues, wants, parcels and placement see only a longer list of keys. [exec/needs.go](../internal/core/exec/needs.go) has the argument. No quorum changes, so there is no Spin model.

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| Where is the receipt? | with the first named key, which every copy has. Found keys are left out of the fingerprint | With each found key too: a retry that finds none of them would still miss it. So a call that names nothing to write may not find anything to write |
| Do a recovery's dates on a found object count? | No. The first object was on the shelf of any earlier run, so a lost run shows there | Checking them would call an ID too old that provably never ran |
| Is a key on the same shelf taken within the run? | Yes | Stopping at each `need` keeps a call a function of a list of values. But it runs the start twice, and a costly call would wait for a second turn, by which time its key has changed |
| Who gathers? | the origin, if the request is still at a quiet object of its region. Otherwise the shelf where it is | Always the origin: each miss of a far buyer would cost a crossing. Always the shelf: a checkout that names only its cart would pass the hot block's window, and would ask the block to come before going to it |
| What if that window is full? | the holder commits the refusal | The origin cannot refuse, since a copy of the first try may still run. A mutation shows that it does |
| How does it end? | after two misses, younger writers of its objects wait | A limit on rounds turns starvation into an error. Without either, a story's call ran only after all 250 writes of its pointer |
| What if the keys come from the time? | an error, after three misses on unchanged objects | A refusal after 64 misses was built first. A tester showed that 64 crossings outlast any timeout, so such a follow-up never ended, and held up other writers for 3.8 s each |
| What may it find? | for a user, what her rule lists. For a token, its prefixes | Trusting the module, as `ctx.later` does: one `need(read = [args["key"]])` would show every object to every shopper |

## The stadium
`go test -C test ./e2e -run BestSeats -v`, with `-stadium 10` for ten times the blocks and buyers. It uses 15 real proxies with the world's delays and the Go client,
200 buyers at once from five regions, and checks the history. These ran on four cores of a busy machine, once each.

| Seats go | Buyers | Requests | p50 ms | p99 ms |
|---|---|---|---|---|
| block by block, 75 buyers to a block | 1,000 | 1,000 | 111 | 396 |
| front rows first, 5 buyers to a block, before the fix below | 1,000 | 1,215 | 217 | 1,200 |
| front rows first | 1,000 | 1,000 | 194 | 443 |
| the same, with the plan's holder killed | 1,000 | 1,148 | 308 | 1,401 |
| block by block | 10,000 | 10,000 | 132 | 461 |
| front rows first | 10,000 | 10,000 | 308 | 541 |
| the same, with the holder killed | 10,000 | 10,118 | 300 | 1,007 |

A later run of the 1,000, which shared its cores with a second cluster, had a p99 of 365 ms block by block, and 694 ms with front rows first.

The first guess for the 1,200 ms was that all 200 waiters ran again at each block. They did not, since those behind one that insists are not run. But a queue
of over 64 is gone over only every 40 ms, on the assumption that its waiters lack other objects. Now it is also gone over when one that insists leaves.

## An index that left its blocks
Even demand from five regions hid a cliff. With all 3,000 buyers in Frankfurt, the plan migrated there, and then served one block in each crossing. In the simulator, with front rows first:

| p99 in s | The plan starts in Osaka | It starts in Frankfurt |
|---|---|---|
| demand alone | 18.1 | not run |
| each wait for a fetch counts as demand from the block's region, and local fetches hold the plan (23f11c2e) | 0.59 | 5.9 |
| local fetches hold it, and three queued fetches from one region move it there | 0.59 | 5.6 |
| and its waiters drop their found keys as they follow it | **0.59** | **1.29** |

Counting waits as demand moved the plan only after 9 s, and only to Seoul. That cost model adds up waits that are independent, and these come one after another.
The direct rule moved it within a second, but its waiters dragged it back to the block that had just been lent to them. Block by block, the p99 is 0.45 s or 0.61 s.

**What is left:** if an index leads to a new object every few calls, and those objects are in several regions, no place is near them. It then serves one object for each fetch.

## A checkout that names only its cart
`--shop finding` is the plain shop, whose checkouts name only their carts. The checker holds each to the answer of the checkout that names everything. The keys travel in its arguments,
so the bytes are overstated. These are from `fletch-lab sim --workload`, at 10 regions of 4, in the second phase:

| Workload | p50 ms, named | found | p99 ms, named | found | µs an operation, named | found |
|---|---|---|---|---|---|---|
| peak, scale 0.1 | 23.6 | 23.6 | 179.0 | 178.1 | 488 | 491 |
| hot-block | 48.9 | 49.7 | 247.1 | 252.1 | 137 | 140 |
| gridlock | 141.8 | 141.8 | 198.9 | 197.6 | 1,544 | 1,613 |
| gridlock under `pull`, 5 regions of 3, scale 0.1 | 956 | 1,021 | 2,872 | 3,304 | 1,970 | 2,713 |
| overload, scale 0.03 | 282 | 303 | 751 | 828 | | |

Under overload the p99 was at first 6,366 ms. A helper that runs calls ahead may not look at the shelf, so each call whose cart was already beside the block ended the helper's plan.
A tenth of the holder's calls were run ahead, where two thirds had been. The helper now lends a call any object of its plan, and passes over one that needs another.

## What it costs elsewhere
- While a call insists, younger writers of its objects wait for one fetch, or 1.5 s if that object is out of reach.
- The checker needs an operation's keys. If a call's outcome is unknown, its record must list all that it may have found. The simulator takes them from the logs.

The simulator's first seeds found one bug: a waiter's request could be served, and get other keys, on a second shelf of the same proxy before the first had dismissed it. A waiter now remembers the keys under which it queued.
