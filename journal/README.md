# The journal

Each file is one decision: the problem and how we knew, the options with their numbers, the wrong guesses, and the choice. Read
[the architecture](../docs/architecture.md) first. The files keep the words and the paths of their day:
[words.md](words.md) translates them.

A file tells what was known when it was written, and points forward where later work overturned it. Figures that name a folder of
[reports/](runs/reports) can be checked there. Most others are from trials whose output was not kept. Quote
[docs/performance.md](../docs/performance.md) instead. "The design" is the plan from which the project began;
[the-bounds](the-bounds.md#where-the-code-departs-from-its-first-design) lists where the code departs from it.

## Ten decisions
Read these first. Most of the rest follows from them.

| | The choice | Its price |
|---|---|---|
| [a-group-on-each-proxy](a-group-on-each-proxy.md) | Each proxy leads one Raft log, and an operation's objects are brought to one log, so there is no two-phase commit | Objects must move, and never be in two places |
| [placement](placement.md) | Operations visit a busy object, and quiet objects come to it | One holder bounds a sale, and far buyers pay a round trip |
| [express-parcels](express-parcels.md) | An object may leave before its departure has committed, so a checkout in one region waits for one commit | A new leader must hear from its shelf's partners before it serves |
| [couriers](couriers.md) | A replica on the way back completes the commit, and passes the answer on | About a sixth more CPU where most operations are remote |
| [receipts](receipts.md) | An outcome is kept with its object, but a hot object leaves its older ones behind | A retry may have to ask the shelves that the object has left |
| [witnesses](witnesses.md) | Other proxies keep word of commits, so voters whose disks all went back stop, and do not forget | An answer waits for a proxy outside its shelf |
| [admission](admission.md) | Excess is refused at the proxy where it arrives, by a window for each holder | Origins must estimate a holder's room. It took [several designs](#surviving-overload) |
| [one-thread](one-thread.md) | A proxy's core and shell share one processor, since waking a thread costs more than a round | Whatever is slow must be moved aside by hand |
| [freezing-formats](freezing-formats.md) | Formats only grow, and golden files pin each release's | Old fields stay for good, though [old behaviour does not](one-protocol.md) |
| [simulator](simulator.md) | The core is deterministic, so a seed replays any fault | It has no goroutines, clocks or I/O, and the shell needs other tests |

## Bugs
Each bug that has been found since 52a7f88 has a file in [bugs/](bugs), and `make bugs` lists them with their states. A review of 52a7f88 found those up to 85.
Testers and the fixing found those from 100 on. [early-bugs](bugs/early-bugs.md) has the earlier ones, and the README describes [those that are open](../README.md#known-issues).
[what-correctness-cost](runs/what-correctness-cost.md) measures their fixes together. [changed-tests](changed-tests.md) says which tests have changed, and what each no longer demands. [earlier-releases](earlier-releases.md) lists every change of each release.

## Where it began, and where it stands
Measurements are in [runs/](runs).

| | |
|---|---|
| [baseline](runs/baseline.md) | the first commit on which a checkout worked, and its figures |
| [a-real-shop](runs/a-real-shop.md) | expiry, the time and shoppers' tokens in the benchmark, and what they cost 1261a67a |
| [full-scale](runs/full-scale.md) | 400 and 1,000 proxies, and what limits the slowest 1% of checkouts |
| [where-checkout-stands](runs/where-checkout-stands.md) | `peak` beside the first release, and `brownout`, three times each |
| [first-runs-of-the-target](runs/first-runs-of-the-target.md) | `record-sale` on 400 real proxies, and 1,000 machines of one core |
| [final-runs-of-the-target](runs/final-runs-of-the-target.md) | those runs on the final code, with bad days and a long run |
| [where-the-time-goes](runs/where-the-time-goes.md) | the stages of a checkout, and the use of each proxy, in a record sale on 400 |
| [real-power-cuts](runs/real-power-cuts.md) | 100 machines of one core that lose their power, one by one and all at once |
| [the-proof](runs/the-proof.md) | the record sale, the peak and the bad days of 0.4.0, on 400 proxies |

## The foundations
These were written after the fact.

| | |
|---|---|
| [a-group-on-each-proxy](a-group-on-each-proxy.md) | one Raft group for each proxy, with objects moving between groups in place of two-phase commit |
| [the-bounds](the-bounds.md) | how each promise is kept, and why no design can pass its bound |
| [name-buckets](name-buckets.md) | who owns a key that does not exist |
| [tree-shape](tree-shape.md) | a star in each region, and a blend of star and shortest tree between them |

## Making a checkout fast
| | |
|---|---|
| [placement](placement.md) | why operations visit busy objects instead of pulling them, and take shortcuts past the tree |
| [bad-days](runs/bad-days.md) | the goals for bad days at 400 proxies, beside what real machines measured, and what is left |
| [on-sale](runs/on-sale.md) | the goals for watches, follow-ups, allotments and backups, beside what real machines measured |
| [crossing-once](crossing-once.md) | baskets over two events in one round trip, and what made gridlock worse on the way |
| [the-slowest-baskets](the-slowest-baskets.md) | why a sale's baskets crossed the world twice, and why one central database keeps the better p99 there |
| [the-centre](the-centre.md) | objects that are wanted more often than they can be lent |
| [going-home](going-home.md) | why objects stayed where trouble had put them, and the cost by which they now leave |
| [evening-out](evening-out.md) | placement that knows about load, and puts buyers before watchers |
| [errands](errands.md) | how an operation finds where to run, and how gridlock was ended |
| [express-parcels](express-parcels.md) | one commit and not two for a checkout inside a region |
| [couriers](couriers.md) | commits made on the way, for a checkout from another region |
| [far-voter](far-voter.md) | the last 20 ms of a remote checkout, and why its own way is not its second copy |
| [receipts](receipts.md) | why a hot object leaves its receipts behind |
| [catching-up](catching-up.md) | how fast parcels are sent again after a gap |
| [pull](pull.md) | the placement that lost, in its best form |
| [the-tree](the-tree.md) | what reversal, merging and batching each give at 400 proxies, and visits that share parcels at the hub |
| [watches](watches.md) | streams along the tree whose root makes ordinary reads, and freshness by each proxy's own clock |
| [changes](changes.md) | a stadium in one stream: patches of 14 bytes, which are shared by key and not by stream |
| [a-place-in-line](a-place-in-line.md) | a watch leaves its request open while it tries the next proxy, since a full lobby looks like silence |
| [long-passes](long-passes.md) | a stadium's lag came from one pass in which every key was checked against the rules, and not from the lack of a second writer |
| [watchers-and-failover](watchers-and-failover.md) | what 300,000 watchers cost a new holder: probes, and subscriptions that pass by a frozen hub |
| [new-watchers](new-watchers.md) | 300,000 watch a stadium: the tree proves first states, since visitors' reads filled the holder |
| [tabs](tabs.md) | a stream that a browser's tabs share, and what HTTP/2 would have cost |
| [read-leases](read-leases.md) | copies for readers in other regions: built, measured and taken out |

## One very hot event
Today's design is in [guests-by-default](guests-by-default.md) and [batches-between-rounds](batches-between-rounds.md).

| | |
|---|---|
| [hot-holder](hot-holder.md) | what a visit costs a hot holder, and running its procedures ahead on another processor, which [guests](guests-by-default.md) have replaced |
| [rushes](rushes.md) | reads that merge by shelf, and a holder whose thread runs no procedures |
| [early-rejections](early-rejections.md) | saying "sold out" without going to the block, exactly and for good |
| [the-hot-holder](the-hot-holder.md) | what a real holder of 18,000 writes a second spends its thread on, and why its sale stays put |
| [a-full-holder](a-full-holder.md) | why requests waited for carts at a full holder, and why checkouts pass its whole backlog |
| [the-holders-other-work](the-holders-other-work.md) | the tables, the thread and the other roles of a sale's holder, and what its watchers' lag came from |
| [guest-calls](guest-calls.md) | calls that leave their carts at home, and why a holder gains 1.5 times by them, and not 2 |
| [guests-by-default](guests-by-default.md) | when calls go as guests, what that has replaced, and the bytes that a holder sends |
| [allotments](allotments.md) | a worldwide sale at local speed, by lending seats to regions; the sizes and shapes that were tried |

## Surviving faults
| | |
|---|---|
| [replica-placement](replica-placement.md) | five replicas, and where they go |
| [rejoining](rejoining.md) | one rule for restarts, old disks and power cuts |
| [witnesses](witnesses.md) | how a group whose disks all went back comes to stop |
| [a-copy-knows](a-copy-knows.md) | how copied files give themselves away, with no witness |
| [marks in the logs](logged-marks.md) | how shelves whose disks went back keep one copy of an object that has moved |
| [beside-the-peers](runs/beside-the-peers.md) | the shape of the comparison on 32 processors, and what three rounds of it showed |
| [the-last-timings](runs/the-last-timings.md) | 23c43b2b in turn with the peers, the last release and the first working commit |
| [one-cluster](one-cluster.md) | why only most of the roll may go on, and what the rest can do |
| [failover](failover.md) | shortening the stall when a holder or a whole region dies |
| [fitness](fitness.md) | taking the work from a proxy or region that is slow but alive, or flaps |
| [stolen-time](stolen-time.md) | when a proxy on a bad host gives its work away |
| [turning-to-everybody](turning-to-everybody.md) | why a slow proxy of a large fleet stayed slow, and what bounds its polls and links |
| [real-delays](real-delays.md) | what jitter and loss between regions cost |
| [patience](patience.md) | how long followers wait for a silent leader |
| [beats](beats.md) | replacing a busy holder at the speed of the network |
| [one-confirmation](one-confirmation.md) | confirming a whole cluster's disks |
| [deaths-close-together](deaths-close-together.md) | replacing a voter sooner |
| [testimony](testimony.md) | failing over beside a stranded partner |
| [a-sudden-tenth](a-sudden-tenth.md) | why a tenth of 400 proxies cannot die unnoticed |
| [starting-sooner](starting-sooner.md) | loading many objects |
| [room](room.md) | one cost and one limit for where replicas go |
| [missed-voters](missed-voters.md) | replacing a dead voter in two seconds |
| [closed-ports](closed-ports.md) | crash waves with all objects, and where a real failover's time went |
| [survivors](survivors.md) | a rule for restarts after a region's loss, and why it was not built |
| [leaving](leaving.md) | why a planned leave stalled as long as a crash, and a handover to the dead longer |
| [rolling-deploys](rolling-deploys.md) | why a deploy collapsed 400 proxies; shelves that wait for a new proxy, and deltas of the atlas |
| [outages](outages.md) | how every proxy learns within a second that a shelf cannot serve, and which attempts then end |
| [recovery](recovery.md) | reviving a shelf whose majority is gone, without making second copies |
| [fencing-a-recovery](fencing-a-recovery.md) | stopping a majority that is only cut off, without depending on the atlas |
| [rebuilding-recovery](rebuilding-recovery.md) | one fence, fixed inputs, a pure plan, and one commit that publishes it |
| [what-a-recovery-cannot-know](what-a-recovery-cannot-know.md) | why a cut-off majority's last writes may be lost, and a new ID may be refused |
| [epochs](epochs.md) | how an operation ID tells on which side of a recovery it was made |
| [resent writes](bugs/bug-350-resent-write-called-refused.md) | when a refusal is true of every copy of a request |
| [cleaned paths](bugs/bug-351-cleaned-path-used-another-key.md) | why keys go in the query, and a request repeats its target |
| [renewed IDs](bugs/bug-356-an-id-renewed-by-the-clock.md) | why a client learns the epoch before it makes an ID, and never replaces one |
| [respelt retries](bugs/bug-353-respelt-retry.md) | how a receipt knows a retry in any spelling of its JSON |
| [dated-requests](dated-requests.md) | how a client's clock exposes a majority that was frozen through its recovery, and the proof for clients that send none |
| [revocations-in-the-log](revocations-in-the-log.md) | why every shelf logs a revocation before it is confirmed |
| [ways-back](ways-back.md) | what an operator can do when the data exists but no quorum does |
| [naming-the-outage](naming-the-outage.md) | how status, the console and the alert find the cause and its cure, without the atlas |
| [backups](backups.md) | a cut by markers that messages carry, and a restore that serves nothing until it is whole |
| [freezing-formats](freezing-formats.md) | a draft named by its golden files, and tests against the real first release |
| [upgrades](upgrades.md) | formats that only grow, a cluster version that rises in two steps, and where a test gets its second release |
| [one-protocol](one-protocol.md) | running at version 3 on older data, and what keeps a mistaken upgrade from stopping a cluster |
| [changing-voters](changing-voters.md) | how a write was lost, and who may erase a replica |
| [wrong-clocks](wrong-clocks.md) | remembering which IDs are too old, when clocks have jumped |
| [settled](settled.md) | when an operator may take the next proxy down |
| [telling-slow-from-silent](telling-slow-from-silent.md) | when a client sends a copy to another proxy |
| [client-retries](client-retries.md) | when a client may say "refused" |

## Surviving overload
Today's design is in [the-gate](the-gate.md) and [true-windows](true-windows.md). The *door* and the *throttle* of the earlier files are gone.

| | |
|---|---|
| [overload](overload.md) | rationing a hot object without feeding the rush |
| [failing-fast](failing-fast.md) | backlogs that fed themselves; gates at the origin, warnings of stranded shelves, and a steadier throttle |
| [admission](admission.md) | a door at each proxy and a window for each holder, in place of the throttle, credits and gates; why that was not enough |
| [keeping-up](keeping-up.md) | what a full proxy spends its time on, and the changes that ended the collapse |
| [slow-is-not-dead](slow-is-not-dead.md) | telling load from a stutter, and planning successors so that they do not pile up |
| [a-saturated-holder](a-saturated-holder.md) | why a slow region collapses its neighbours, what is mended, and what is not |
| [silence-and-overload](silence-and-overload.md) | why a stall must not shrink windows; shedding sales from a full proxy |
| [draining-a-backlog](draining-a-backlog.md) | the eight things that multiplied the work after a fault: turns, resends, handshakes, tokens and the lab's own copies |
| [oldest-first](oldest-first.md) | why a quick failover shut the windows; serving the refused by age; why checkouts lost to holds |
| [the-cliff](the-cliff.md) | why a proxy fell over at two thirds of its core |
| [the-gate](the-gate.md) | bounding the time that clients take, in place of the door's quotas; what a refusal really costs |
| [trunks](trunks.md), [the-client-path](the-client-path.md) | HTTP/2 for operations; what a request costs before the core, and how an operator gets past a crowd |
| [one-stall-undoes-a-fleet](one-stall-undoes-a-fleet.md) | how stranded shelves and scrapes spread the trouble of one region to all. It is not mended |
| [surges](surges.md) | a load that is really sent; where an admitted checkout waits; sending the overflow to a neighbour |
| [faults near capacity](faults-near-capacity.md) | why six full proxies stay slow after a kill or a cut; whom a gate reads while a neighbour has room |
| [the-door-before-the-token](the-door-before-the-token.md) | why a new JWT waits before it is checked |
| [true-windows](true-windows.md) | windows that go by the whole wait, and retries on news of a loss in place of timers and a budget |
| [shared-cores](shared-cores.md) | why a fleet on too few cores collapsed: turns, slices, and a crew that kept the core waiting |
| [a-weak-holder](a-weak-holder.md) | why a sale came apart when its holder was too slow; what each doubtful loop is worth |
| [clients-under-overload](clients-under-overload.md) | waiting for a turn, and holding back only what would be refused |

## Surviving strangers and bad code
| | |
|---|---|
| [trust](trust.md) | why proxies know each other by pinned keys |
| [keepers](keepers.md) | taking the authority's key off most disks, and one rotation for an old, a lost or a stolen key |
| [metering-procedures](metering-procedures.md) | bounding a procedure's time and memory |
| [memory](memory.md) | one budget for a proxy's memory, and how a holder can refuse a write |
| [costly-calls](costly-calls.md) | a limit on real time, and a fair share of it for calls that use much |
| [bad-deploys](bad-deploys.md) | telling a procedure's errors from its rejections, and removing and rolling back modules |
| [lost-tokens](lost-tokens.md) | replacing a lost admin token from a proxy's machine, and logging what admins do |
| [callers](callers.md) | users' own JWTs: where keys are kept, where rules are checked, and what a shopper could gain by cheating |
| [valid-accounts](valid-accounts.md) | bots with valid accounts, which drew an event from its buyers and filled memory with receipts |

## Building a shop
| | |
|---|---|
| [follow-ups](follow-ups.md) | scheduled calls that run exactly once; what carries them, and how a wave yields to shoppers |
| [endpoint-quotas](endpoint-quotas.md) | how much an endpoint that is down may pile up, and how that is dropped in seconds |
| [found-keys](found-keys.md) | how a call gains objects as it runs, and still runs once and finishes |
| [signatures](signatures.md) | where declared types are checked, and what is written for the clients |
| [loading-files](loading-files.md) | a module of several files as one source, and the built-in functions that a shop lacked |
| [testing-procedures](testing-procedures.md) | what `fletch test` runs on, and how its seeds order follow-ups |
| [building-at-ten-times](runs/building-at-ten-times.md) | the times of tests, deploys, types and found keys, through each interface |
| [storefront](storefront.md) | a shop with no backend: one account for each person, payments that repeat, and shoppers' wrong clocks |
| [change-feeds](change-feeds.md) | where the backlog of a feed lives, and how it is read |
| [releasing-a-draft](releasing-a-draft.md) | how later builds get on with a release that takes its format for a draft |
| [a-proof-for-every-request](a-proof-for-every-request.md) | the cure for a thawed majority's old answers, and what it broke |
| [doubting-every-refusal](doubting-every-refusal.md) | which refusals a hidden resender can make false, and the cures that broke clients |
| [what-the-second-bug-round-cost](runs/what-the-second-bug-round-cost.md) | checkouts before and after the fixes since 4fe11fcb |
| [feeds as safe as writes](feeds-as-safe-as-writes.md) | who may give up a copy of a change, and how a reader knows what is missing |
| [erasure](erasure.md) | how deleted values leave the disks, and why receipts cannot be hurried |
| [rotated-files](rotated-files.md) | how a follower outlasts logrotate, and when it stops instead |
| [refused-settings](refused-settings.md) | which settings defeated a promise, and what is refused now |
| [live-import](live-import.md) | reading CSV without guesses, and writing it beside a sale |
| [confined-modules](confined-modules.md) | a team deploys its own module, whose bounds are part of its source |
| [jobs](jobs.md) | a call for every key, an archive in PostgreSQL, and listings of 10,000 keys a page |

## What an operation costs
| | |
|---|---|
| [admitting-a-crowd](admitting-a-crowd.md) | a lobby for handshakes, and shares of the cores |
| [work-aside](work-aside.md) | five ways in which floods and crowds still reached operations |
| [floods](floods.md) | sharing the API's processor, bodies and connections among clients |
| [giving-way](giving-way.md) | who loses a connection or a stream when a crowd of accounts fills a proxy |
| [fair-shares](fair-shares.md) | what users are charged for absent keys and large args; IDs with false dates; a newcomer among a crowd at the throttle |
| [peers-first](peers-first.md) | keeping thousands of ordinary clients from starving a proxy's peers |
| [listing](listing.md) | pages that cost what they return |
| [state-in-memory](state-in-memory.md) | shelves in memory, and plain structs on the wire |
| [packed-objects](packed-objects.md) | what a replica's memory goes to, why followers still keep a state, and ten minutes of peak |
| [disk](disk.md) | logs in Pebble, and large snapshots beside it |
| [links](links.md) | messages between proxies, and the relays that carry them |
| [detours](detours.md) | going around a broken pair, and why a full link must not pass for one |
| [pacing-bulk](pacing-bulk.md) | repairs that use all of a link and delay nothing on it |
| [http-server](http-server.md) | which HTTP server, and what an idle connection costs |
| [thrift](thrift.md) | sending an entry at once only to the fastest quorum |
| [rounds](rounds.md) | the first attempt at a cheaper shell, which gained little |
| [one-thread](one-thread.md) | the second, which runs a proxy on one processor |
| [core-costs](core-costs.md) | less CPU and garbage in the core |
| [fewer-packets](fewer-packets.md) | what an operation sends at the peak, and what it need not |
| [direct-log](direct-log.md) | syncs that bypass the kernel's cache |
| [front-log](front-log.md) | one sync for each record, in place of two |
| [a-witness-on-the-way](a-witness-on-the-way.md) | one trip abroad for a write in a region of two proxies, and why a witness saves no uncommitted entry |
| [an-ordinary-day](an-ordinary-day.md) | what the fixes for old disks cost each operation, what won that back, and why reads take no lease |
| [the-crew](the-crew.md) | serving requests without a goroutine for each |
| [the-shortcut](the-shortcut.md) | running procedures without the interpreter |
| [the-shortcuts-own-values](the-shortcuts-own-values.md) | values that need no allocation, and why hot values are not kept decoded |
| [batches-between-rounds](batches-between-rounds.md) | where a full holder's time goes, guests that run while the thread does other work, and the last figures of one event |
| [calls-that-are-no-guests](calls-that-are-no-guests.md) | what visits have won back since guests became the default, and what each part would cost in lines |
| [batches](batches.md) | running calls in one order on all spare processors, why they did not replace speculation at first, and the benchmark of one holder |
| [pacing-by-load](pacing-by-load.md) | when rounds are spaced out, and by how much |
| [fresh-memory](fresh-memory.md) | why another thread fetches the memory that a busy heap grows into |
| [two-shelves](two-shelves.md) | why a region's objects stay on all its shelves |
| [costs-and-floors](costs-and-floors.md) | each cost of an operation beside its floor, and what the next factor of two needs |
| [time-by-date](time-by-date.md) | checking `ctx.now` against the request's date, in place of a round trip |
| [capacity](runs/capacity.md) | what these savings come to, in operations a second per core |
| [large-fleets](large-fleets.md) | plans and pings that grew with the square of the fleet |

## Knowing that it is right, and measuring it
| | |
|---|---|
| [checking-histories](checking-histories.md) | checking millions of operations for one order |
| [unknown-outcomes](unknown-outcomes.md) | the run that ended undecided; checking hundreds of lost answers, and 90 million operations |
| [simulator](simulator.md) | which faults a seed draws, and what it checks |
| [low-thresholds](low-thresholds.md) | how a seed of a few hundred operations reaches the code for thousands a second |
| [timed-simulator](timed-simulator.md) | a simulator in which work takes time, and the collapses that it shows |
| [models](models.md) | Spin models of parcels and rejoining, and the holes that they showed |
| [breaking-the-rules](breaking-the-rules.md) | showing that the tests would notice a broken rule |
| [observing](observing.md) | graphs in the console without a database, and traces that travel with their request |
| [load-generator](load-generator.md) | load that is on time and does not flatter |
| [bigger-generators](bigger-generators.md) | what a generator and the checker cost for each core, and why files were the limit |
| [stuck-operations](stuck-operations.md) | how the generator turned one stranded shelf into everybody's wait |
| [dealing-the-load](dealing-the-load.md) | why each generator has a part of every region |
| [series](series.md) | many runs on rented machines, each checked while the next one plays |
| [drawn-workloads](drawn-workloads.md) | random workloads, and a rule for having recovered |
| [releases](releases.md) | how packages are built, and which runs the README quotes |
| [ci](ci.md) | where CI's time goes, and how it fits into 15 minutes |
| [the-first-audit](runs/the-first-audit.md) | the first check of the promises from outside, and what it tried |
| [a-manual-that-can-be-read](a-manual-that-can-be-read.md) | a new reader's stumbles, where the manual's words went, and what makes the first audit's checks now |
| [a-second-reading-of-the-promises](runs/a-second-reading-of-the-promises.md) | what the audit had never tried, and which promises the shorter manual had lost |
| [planted-faults](runs/planted-faults.md) | which deliberate bugs the audit missed, and why its late answers were its own |
| [warnings-and-contradictions](warnings-and-contradictions.md) | which warnings gave way to safe defaults, and how documents that disagreed were settled |
| [the-long-checks](runs/the-long-checks.md) | what the stages of `.ci/deep` and fresh seeds showed, and why some failed |
| [counted-twins](counted-twins.md) | the gate counts and the deep run measures: each timed test, its twin, and the four deep jobs |
| [splitting-the-api](splitting-the-api.md) | which parts of the API another protocol can share |
| [restructuring](restructuring.md) | whether splitting and renaming the code cost speed, or made any test less strict |
| [a-smaller-core](a-smaller-core.md) | what left the core, what was deleted, where nothing was found, and the parts of a replica, a leader and the atlas |
| [treating-the-peers-fairly](treating-the-peers-fairly.md) | setting up etcd and PostgreSQL as an expert would |

## Decisions without a file
These came with the design, and no rival was built: the atlas, off the path of operations; judging time
by the median of several clocks; and Starlark for procedures. [The architecture](../docs/architecture.md) and
[the guarantees](../docs/guarantees.md) describe them.
