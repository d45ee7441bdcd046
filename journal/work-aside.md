# Keeping floods and crowds off the processor of operations

## The problem
After [the lobby and the shares](admitting-a-crowd.md), three attacks were known to fail. Running 48 cases at 4e26e8ba on a quiet machine found three more.
And while 16,000 shoppers arrived, checkouts lost 73 ms at p99, against a goal of 25.

We suspected the gap between rounds first. With the gap and the spacing of packets both switched off, `crowd-strangers`, `many-names` and `crowd-args` still failed by far.
Printing each window's load, processors and collections then showed five causes.

| Cause | How it showed | Change |
|---|---|---|
| A throttle returned its processors in mid-flood, since it sees about a third of what a connection costs | 4 processors, then 1, then 4, about once a second | arrivals keep theirs down to a sixteenth of a core |
| Work on borrowed processors passed for load. We subtracted 1.5 times its timed part, but not its threads' waits | a load of 100, a gap of 12 ms and packets 12 to 20 ms apart, at 0.7 cores of five | meanwhile, the load is the time of the rounds (`server/loadclock.go`) |
| [Respelling](bugs/bug-353-respelt-retry.md) a body of 256 KiB of names takes tens of milliseconds, and it paid 2 | rounds up to 100 ms apart, on one processor | a token parses one large body at a time and pays its real time (`admit/parsing.go`). That share borrows a processor too |
| Any frequent garbage earned a heap 448 MiB of room | 15 proxies with 50 MB live each took 560 MiB of fresh memory, and one round took 946 ms | at most three times the live heap |
| 300 accounts spent five seconds of their rates at once, on args of thousands of values | nothing paced them, since each was a small operation | beyond 256 values a user's body pays first, and all users take those turns as one caller |

## Measured
On a quiet machine, one run each. The limit is +100 ms at p99, and each figure is the attack's worst. Each had eight cores, but the first three had 16 before.

| Attack | 4e26e8ba: ms; MiB | b1a52f7c9 |
|---|---|---|
| `crowd-strangers` | +123; 284 | +36; 278 |
| `crowd-connections` | +121; 362 | +42; 354 |
| `many-names` | +105; 641 | +3; 221 |
| `large-overwrites` | +508; 562 | +11 and +13; 317 |
| `crowd-args` | +257; 674 | +36; 285 |
| `crowd-small-args` | +344; 663 | +38; 320 |

The last two had also failed before the first release. The first four changes were only measured together. The fifth alone took shoppers' calls under `crowd-args` from 506 to 59 ms at p99, on a busy machine.

Fourteen more cases were withstood on the quiet machine, and the rest ran on five cores of a busy one. There `spin-everywhere` mostly fails: [bug 780](bugs/bug-780-endless-calls-on-shared-cores.md).
`sale-rejected` failed in two runs, in both of which syncs on the shared disk took over 100 ms. In three more, checkouts' p99 under attack was 30 to 45 ms. `crowd-small-args` added 56, 109 and 109 ms there.

## A crowd's arrival
`fletch-lab crowd`, on the quiet machine. All 16,000 were in after 6.3 to 7.2 s, and an idle connection took 15 to 21 KiB.

| | Runs | Checkouts' p50, ms | p99 meanwhile |
|---|---|---|---|
| 4e26e8ba | 1 | | 88 |
| the load is twice the rounds' time | 3 | 26 to 27 | 55 to 61 |
| and a collection takes one of the arrivals' two seats | 2 | 10, 26 | 31, 55 |
| and a fifth processor on the four cores | 2 | 27, 29 | 58, 70 |
| and accepting at most 8,000 a second | 1 | 26 | 53 |
| and no collection at all (8.9 s, 90 KiB) | 1 | 28 | 62 |

**We blamed the collector again, wrongly.** On a busy machine the longest waits did coincide with collections. But on the quiet one all waits were long, with or without them.
We had counted the rounds twice, to allow for their sockets. With the crowd's 2,400 reads a second they take 30 to 45% of a core, and twice that passes the 60% from which packets are spaced out.
The sockets have other processors at such times, so the rounds now count once.

With that, and some unrelated commits, one quiet run had all 16,000 in after 6.8 s. **Checkouts' p99 was 15 ms meanwhile,** with 36 at most, and 22 without a crowd. So none of the other trials was kept.

**A neighbour's death** stalled calls for 614 and 644 ms, which `--failover` now reports apart. Checkouts that were due after that had a p99 of 42 and 40 ms, against 24 and 20 without a crowd.
In one later run, with the last change and a faster failover, the stall was over after 277 ms, where 250 is the least that it can show. Checkouts' p99 was 146 ms in all, and 22 after the stall.

## Options that lost
- **Charging a slow parse to the throttle at once,** as a stranger's work is. Every health check and new token would wait up to 100 ms behind it. Not built.
- **Charging users' args by their bytes.** That would limit honest text as much as `[{},{},…]`. Not built.
- **Ignoring all waits for a processor meanwhile.** Fifteen proxies on five cores then reported a load of 20, while their threads waited four times as long as they ran. Waits beyond the running time now count.

## The price
- Large bodies of intricate JSON are parsed at half a core at most. `many-names` got 68 through in 8 s, where it got 171 to 337.
- All users of a proxy together get about 500,000 JSON values a second, beyond each body's first 256.
- While a crowd arrives, its proxy reports only the rounds as its load, which is about half of what its operations cost.

## One admission package
Uploads and answers had one rule in two spellings, and now share a `room`. The peers' port counts its handshakes in ledgers, the rate of new watched keys is one of `Rates`, and listings and parsing share `Slots`.
That saved only 38 lines, where the review had hoped for 700: the parts had less in common than their names suggested.
One book stays apart. A caller's watched keys are a set, in which a key counts once however many of her streams have it, and a ledger only adds.
