# How the promises are kept, and why their bounds cannot be passed

[The guarantees](../docs/guarantees.md) say what holds. This file has the mechanism behind each, and the pairs of runs which show that no design can promise more. It describes format 2, unless it names another.

## The five promises
### P1 Saved
No result is sent until a majority of the shelf's voters has synced it, and every region has fewer than half of
them, also while they are being swapped. It may be sent by the last of that majority, as the holder's courier. A cluster refuses operations until it has been in three regions.
If one of only three is then lost, it serves on from the other two, even once the lost proxies have been removed. Its shelves then
get a fourth live voter if there is a proxy for it, which lets one at a time restart. They have no more slack until proxies join in a third.

*It assumes* that the disk's syncs (`fsync`, and writes with `RWF_DSYNC`) are honest, that proxies which fail together have one `--region`, and [the bound on old disks](#old-disks).
Surviving is not always serving: if a region's disks are lost *and* another voter restarts before they are replaced, the
result is still on some disk, but no replica can prove that its own is current. The shelf then waits for an operator to
[confirm that disk](../docs/recovery.md#a-voter-has-merely-restarted), which loses nothing. `fletch safe-to-stop` warns of this beforehand.

A replica is erased only when its own group has committed a configuration without it, or has committed that it is empty, or has
been recovered. A group never goes back to the voters of an older plan.

### P2 One order
An operation runs in an instant on the one shelf that has all its objects. A read takes the last committed value, and is answered
once a quorum has confirmed that the holder still led after the read arrived. No clock is involved. It shares only a request that was sent after it arrived.
It waits for any commit to its object that a courier may have told of before the holder knew.
In a rush, a call may instead be [rejected](../docs/modelling.md#selling-out) on its first object's shelf. It then takes its place at the instant of one such read of its other objects, throughout which the first was committed and unchanged.

### P3 Once
An object is on one shelf or in one untaken parcel. A parcel is taken once, by its number, and comes back only on the
taker's committed refusal. A receipt commits with its effects, and travels with the operation's first `write` key.

*It assumes* what [receipts](#receipts) need of a client.

### P4 Never stale
A write is refused only before it leaves its origin, when its ID belongs to another request, or when its holder has no room for it
and has committed a receipt that keeps every copy of that attempt from running. Otherwise silence is `unknown`. The clients say "refused" only if that is true of every attempt.
A browser resends requests unseen, so there the client calls a write's refusal `unknown`, unless the request itself is malformed. So does a command that is repeated with `--id`.

## Assumptions
### Old disks
A replica cannot tell a restart from a return with yesterday's disk. So after every restart it is *unsure*, and counts only
if all voters answer, until it holds an entry that was proposed and committed after its return. A new shelf's first voters are sure
from the start, unless they have restarted since it was planned.

| Voters | Sure ones that decide | With unsure ones | Old disks that this outvotes |
|---|---|---|---|
| 3 | 2 | 3 | 1 |
| 5 | 3 | 5 | 2 |
| 7 | 4 | 7 | 3 |

No clock enters into this, and a voter that has been removed is waited for like any other. Old disks can also bring back voters of the past, so
unsure votes count only once a proxy has a current atlas, and that names those voters.
A disk from before its replica counts as an old one, but two such disks make their shelf wait.

That count is for each shelf and for the atlas, at one time. A disk counts as old until its replica has caught up.

**With more old disks, the group stops, and `fletch status` says [`old_disks`](../docs/recovery.md#most-disks-are-old-copies).** Whoever hears of a commit is a *witness* of it: the origin of a write or a read, a shelf that takes a parcel, and
each proxy that has a version of the atlas. Within about a second the atlas's leader is one too, and it passes that on to all. While most voters are unsure, they count only once every proxy has been asked what it knows,
and no log may lead that lacks such a commit. This needs cluster version 2.

An origin that votes in the shelf may go back with it. So from version 3 it confirms a write only once [a proxy outside the shelf](bugs/bug-1460-a-voter-is-its-own-witness.md) has saved the mark, unless there is none, or none has answered for half a second.
The audit's `three-old-disks` plays that case. It is no bound: at version 3 it ends in `old_disks`.

A witness may have joined after the copies were made. So restarted proxies that hear no atlas leader wait 5 s for others to dial them, and take the atlas of one whose key a member has signed. If it comes later, each proxy that it dials [stops and says `old_disks`](../docs/recovery.md#the-atlas-has-forgotten-a-proxy).

**The bound: a write is lost without an error only if every machine that knew of it has gone back, or else joined after the copies were made, and does not reach them in those 5 s.** No design can do better:

> A: the power fails everywhere at time *t*. B: the disks are copied at *t*, a write commits, and all who knew of it are restored.
> Every disk is then the same in both, so whatever resumes in A loses the write in B.

> A: the same power cut. C: after the copies a proxy joins. It hears of a write, and is silent while all others are restored.
> They have the same disks and hear the same in both, so whatever resumes in A without that proxy loses the write in C.

A witness saves a mark before it answers its client, and gossip once a second. One that is removed or starts empty has gone back too. [Bug 1461](bugs/bug-1461-no-witness-is-left.md) lists the gaps that are no proven bounds. A witness does not dial proxies that it knows to be removed. A proxy is not waited for if the atlas had called it silent while the group still served and has had a leader since the restart,
or had yet to hear that it has started. If you confirm disks, nobody is waited for. So do not restore several proxies from copies of their disks. Start them empty instead: an empty disk gets a new identity, and counts as a lost replica.
From version 4, every replica is also a witness of the other shelves' commits on which its log rests, so a moved object has [one copy](logged-marks.md) even after such a loss. With snapshots from before version 4 that go unnoticed it can have two: its old shelf finds no note in the folders and no mark in any log, whether the power failed before the move or the disks went back to then.
If a newer disk returns after such a loss, its replica catches up afresh. When its entries contradict the leader's, it first keeps its log in `store/aside`. That takes a roughly right wall clock, by which unsure voters choose their term.
Its atlas gives way too, so what was confirmed after the restore holds. For that, the atlas's version leaps to one from the wall clock after a restart of all its voters.
Only that proxy's log tells of the loss. If it knows of proxies or shelves that the cluster has forgotten, it exits, and must start empty.

Never run two copies of one data folder, nor clone a running proxy with its memory.
A new cluster's first proxy has nobody to outvote its disk, so it waits for `fletch confirm-disk`.

A store that has lost writes which it had synced stops the start with an error, and is left as it is: a log that was deleted, cut short or damaged, or a damaged
MANIFEST. A power cut or a kill does not, whatever clients have sent. The file `store/synced` says how long the log was, and is synced
with each write. Its loss stops the start too. If both go back together, the disk counts as an old one.

### Clocks
No read, listing or first state of a watch rests on a clock, so a machine may be *frozen*: paused, saved or migrated so that its monotonic clock
skips the gap. Its timers then end that much later. But whatever its wall clock has gained counts towards the age of its watched copies, its atlas and its voters' clocks. So a wall clock that steps ahead may cost a moment of `stale` and of 503.

`ctx.now` is at most 2 s before the call was sent, even if the holder's wall clock stood still too. The time is checked in one of two ways, and neither moves it ahead.

A call with `Fletch-Sent` runs at once, if the shelf's time is at most 1 s behind both that date and the time of the proxy that received it.
*This assumes* that the client, that proxy and the holder have not all missed the same freeze, with their wall clocks. If they have, a call that arrives before the holder has heard its voters again is told the time that its client believes.
A date that is over 2 s behind its proxy's time checks nothing. A client that may be frozen together with its proxies can leave the header out.

Any other call, and every follow-up, waits until most voters have shown by answers from after its arrival that the time does not lag. If a bare quorum has a clock that is far ahead, most of the cluster's proxies, and not only those of the holder's region, must confirm that it is not that late,
which assumes that at most half of their clocks are slow, or only that region's. If too few do, calls that use the time wait until another voter answers or the clock is put back, and `fletch status` names the shelf.
*That is a bound:* one clock that has stepped ahead looks just like the only clock that has seen a freeze.

A freeze of the wall clock too is bounded separately, for [a watch](#watches), [a recovery](#a-freeze-through-a-recovery) and [a revocation](#a-freeze-through-a-revocation).
Three things go by elapsed time, and need monotonic clocks that **run at rates within 10% of each other**: a watch's `stale`, the 2 s for which an atlas is current, and the fence of [a recovery](#recovery).

A wrong wall clock never makes an answer wrong, unless a procedure goes by `ctx.now`, or many are wrong through [a freeze and a recovery](#a-freeze-through-a-recovery). They expire receipts and tokens, time [follow-ups](../docs/follow-ups.md), and date IDs.
A shelf's time is the median of its voters' clocks, and a proxy's is the median of the times of the groups in which it has a replica.
While some voters are silent and the rest disagree, only the clocks count that agree with the time as the shelf last knew it. If none does, as after a restart of all of them,
the shelf takes writes, but follow-ups, procedures that use the time and the expiry of receipts wait until another voter answers or the clocks are repaired. Clocks within 2 s of each other count as agreeing, since a reading is as old as its message. So a shelf's time
usually lags by tens of milliseconds, and may be off by 2 s while its links are that slow or its voters silent. It then takes the earliest clock that may be the median, so no call is early. Wrong clocks that creep away are left behind there, since meanwhile
the monotonic clock carries the time as last known. Its drift adds to the 2 s.

If most of a shelf's clocks jump ahead together, its receipts expire early, and clients with
right clocks may get 410 meanwhile. Once the clocks are repaired, everything can be written again at once,
provided that the fault was shorter than the error. Two traces remain. The IDs that were dated by the wrong clocks never run twice, so
when their dates truly come, an object that dropped their receipts answers 410 for as long as those dates span. And clocks that stay
ahead for over four times their error are believed in the end.
An object keeps four such spans apart, so after more than three different errors it may also answer 410 for dates between them.

### Starts from a time
A start can miss changes if most clocks were slow, and were corrected where no proxy could see it. A correction that never gains 3 s more than a tenth of the time that it takes is unseen too, since a monotonic clock may drift as much.

> A: machines with right clocks are off for 90 s, take a write, and are off for 60 s. B: they are off for 120 s, take it under clocks that are 30 s slow, and are off for 30 s while those are corrected.
> Every proxy sees the same in both, so a gap in B would be a gap after every power cut.

### Servers that hide themselves
Without `Fletch-Attempt`, a request that came straight and the second copy from a server that rewrites `Host` are the same bytes to the proxy, and their answers are the same to the client. [Bug 1170](bugs/bug-1170-host-taken-for-proof.md) has both runs.

### Receipts
- A receipt is kept for five minutes (`--receipts`) from *the time in its ID*. A later retry gets its first outcome or 410,
  "too old to tell", and is never run twice. A client whose clock is that far behind may get 410 for new IDs.
- An ID dated more than a minute ahead is refused. Answers to users tell the cluster's time, and all three clients date their IDs by that once they have had one.
- A retry gets its first outcome even if its procedure has since been renamed or removed.
- The receipt is with the first `write` key (in a txn, the smallest written key). An ID used again for another request is
  refused with 422 if that key is the same. With another first key it is another operation.
- A write without an `Idempotency-Key` is given one in its answer. If that answer is lost, it cannot be retried safely. A blank one gets 400.
- An operation that only reads has no receipt, and reads afresh.

### Recovery
`fletch recover` may lose writes, but it never leaves two copies serving. A majority that is alive and cut off stops within
10 s of losing touch, and nothing is revived before that. What it acknowledged in those seconds is among the writes that may be lost.

Only [most of the roll](#one-cluster) can recover a shelf. The fence also needs one voter of the shelf on the operator's side, whose disk is not rolled back
afterwards. Without one, `--assume-stopped` takes the operator's word instead. `fletch recover-atlas` takes it too for the proxies that do
not answer, and `fletch confirm-disk` for a disk. **If the operator is wrong, answers can be wrong.**

Clients see all of a recovery or none of it, and its report names every key that it has touched.

No ID runs again after a recovery, whatever the clocks did. Its [epoch](../docs/recovery.md#operation-ids) tells on which side of the recovery it was made.
An ID without one gets 410 on recovered keys, and nothing better is possible. It may have run under clocks that were ahead, with every trace lost, or it may be new, and the two requests are the same.

### A freeze through a recovery
A shelf's majority may be [frozen](#clocks) while the shelf is recovered, and thaw still cut off. It then gives no old value and confirms no write, even if all its clocks stood still.

- If one of its wall clocks has run, the holder notices, and needs a new permit.
- Otherwise the client's clock shows the freeze. Each attempt says when it was sent, in `Fletch-Sent`, and is answered at once only if that is before the permit's end. Fletch's clients send it.
  They reckon it from the time in their last answer, which is that of the answering shelf's voters. So a new client's dates are right if most of those clocks are.
- Any other answer waits for a *proof* that its shelf has not been lost, and so does a request without that header.
  Listings, backups, new watches and admins' requests always begin with one.

A proof takes a round trip to the farthest voter of the proxy's own shelf, or if one is missing, to most proxies. Without one, a read gets 503 and a write 504.

**The bound.** The old shelf can still answer a request that was sent before the permit's end, or whose client was frozen too and so dates it that early. No system that waits only for a quorum can do better:

> In one run, a request reaches three voters whose peers are slow, and must be served. In another, those three and the client's clock were frozen through a recovery.
> The voters see the same bytes in both, so they serve it in both.

The check of a date assumes that the holder's time was not ahead of the client's before the freeze. It takes the earlier of its shelf's time and that of most groups in which it votes,
so one shelf's fast clocks do no harm. Fast clocks in most of those groups do harm only if [they make up for the freeze](bugs/bug-1171-fast-clocks-through-a-freeze.md). A request without a date assumes nothing of clocks.

Whatever else the old shelf runs has no effect outside it. A message leaves only behind a proof from after its commit, so it can send only those that it had before the freeze.

### A freeze through a revocation
Once a revocation is confirmed, nothing is served with that token, even by machines that were frozen with all their clocks: no operation, read, receipt, listing or state of a watch, and nothing from the atlas.
The same holds of the tokens of an issuer that is removed or replaced. A key that an issuer withdraws is shut out in the same way, but nobody is told when.

**The bound.** A revocation is not confirmed while a shelf is stranded or being recovered. It takes effect wherever it can, and the command ends as unknown and names those shelves:

> In one run, nothing is revoked and distant links are slow, so an origin and a shelf's quorum must serve a request. In another, they were frozen through a revocation.
> They see the same in both and serve in both, so that revocation must not have been confirmed.

Two things lie outside the promise. A proxy that is cut off shows its status and metrics to any token in the atlas that it has, since an operator must be able to ask it what is wrong.
And a shelf that has been given up logs nothing more: within [the bound above](#a-freeze-through-a-recovery), its thawed majority shows its old values to a caller who dates her request falsely.

### One cluster
Two clusters never run under one identity, whatever their operators say. Only *most of [the roll](../docs/glossary.md)* can go on as the cluster. It takes that to recover the atlas and to remove or replace a proxy, even with `--force`,
and the atlas's leader vouches for no proxy unless it hears that many. Those who are being removed count among the roll.
If a region has half of the proxies or more, they share one vote fewer than the other regions have together. So with three regions or more, the loss of any one leaves most.

**The bound: a cluster that loses half of its roll at once stops until enough of it returns.** No design can let it go on as the same cluster:

> A: the other proxies are dead. B: they are cut off, and serve.
> This side sees the same in both, so whatever revives it in A makes two sides in B.

For exactly half, as with two regions of four, B is that the other half has made the same decision. So of two halves at most one can go on, and no design outlives the loss of either.
A tie-breaker would save one of the two, and [is not built](one-cluster.md#options). An operator's word cannot tell A from B, since each side may have an operator.
`TestOnlyTheSideWithMostOfTheRollGoesOn` plays B.

What is left can [found a new cluster](../docs/recovery.md#half-of-the-cluster-is-gone), with a new authority and new tokens, and the objects that survive. Proxies that die a few at a time leave the roll after `--replace-after`, and never lead to this.

This needs cluster version 2. It assumes that most proxies of an earlier roll are not started again together on disks of that time, where no later proxy reaches them. That is [the bound on old disks](#old-disks).

### Trust
From [journal/trust.md](trust.md):
- Members are not suspected of lying. Whoever has a join token can become one, and so read and change everything.
- Every proxy's disk has objects in the clear. A removed proxy cannot speak as a proxy. But if it can intercept traffic it can pose as itself to
  clients, for up to 30 days by the clock of the keeper that signed, and to joiners. A removed keeper that still has the authority's key can pose as any proxy. [A rotation](../docs/security.md#rotating-it) ends both.
- The authority's key is only on proxies that `fletch authority status` lists, and no change of keepers loses it. Losing it costs a rotation, and no data
  ([journal](keepers.md)).
- A rotation fails no operation of a client that trusts both authorities.
- A proxy that has no link, or cannot catch up, for two seconds accepts an atlas on the authority's word alone, from a `--join` address or that of a proxy that it knew.
- A proxy that has heard no atlas leader since its start also accepts one from a proxy that joined after its own atlas was made, if no member brings one within a second. That takes a chain of at most eight signatures from a member's key.
  Neither a removed key nor the authority's can make one.
- A proxy that has started, or been paused or cut off, answers 503 on every route that takes a token, until it has [a current atlas](#when-fletch-waits). From 3 s after its start,
  it still serves the status, the metrics and `recover-atlas` by the one that it has, and `confirm-disk` by that of another region.
- A revocation is confirmed only once most proxies have it on disk, and every shelf has logged it. `recover-atlas` and `confirm-disk` take a token only if most proxies answer, and judge it by the newest of their atlases.
  Half of all proxies must have caught up since their start, or else all must answer, since their disks may be old.
- Once it is confirmed, no proxy admits the token, even one that is cut off.
  One that was frozen with both its clocks cannot tell that it was away, but [can serve nothing by itself](#a-freeze-through-a-revocation).
- A token is judged again when a body that was waited for has come.
- A proxy that reaches neither the atlas's leader nor most of its voters answers an unknown token with 503, since it may be new.
  Its listings have every deploy and new token that was [confirmed](bugs/bug-190-most-proxies-vouch-for-an-old-atlas.md), and may lack one whose outcome was unknown.
- Removal and revocation take effect as the atlas spreads. A proxy that is cut off learns of them when it is back. Even through that proxy, a revoked token admits
  no proxy and changes nothing in the atlas.

## Watches
A proxy decides on `stale` after 1.7 s by [its clock](#clocks), and needs time to write it: one that is paused or frozen cannot, and one with more
watchers than its share of the cores can write to may be late. So its heartbeats grant [a lease](../docs/watching.md#writing-a-client-of-your-own), which the clients count on their own clocks. Whatever the proxy's clocks do, a key that a client
shows as live lacks no write from over 2 s before, plus the time that its request for the stream took.

*Bound.* A watcher that counts no lease, or whose own clock stood still too, may be told `stale` up to 1.7 s after the thaw of a machine whose wall clock was frozen with it.
A proxy that heard the holder a moment ago, and one that did and was then frozen for 5 s, are in the same state. So they say the same.

## Costly calls
- A call is **rejected**, finally, after [a million steps](../docs/procedures.md#limits) or 50 ms of processor time. Steps are the same everywhere, and time is not: a
  call near that limit may pass on one machine and not on another. Time does not count while the process is stopped or waits for
  a processor, and no two jumps of the clock are enough to use it up.
- A deploy is refused if compiling the module and running its top level takes over 0.2 s, since each proxy stops for that once.
- A call of over 0.3 ms or 30,000 steps is *costly*. Costly calls get a quarter of a proxy's time. Each *account*, which is one token's
  calls of one procedure, has its turn. After a call of 10 ms an account waits 50 ms, and after one of 50 ms over a second.
  A cheap operation waits at most for the costly calls of the round under way, whatever it shares with them.
- Cheap calls may use all of a proxy's time. When they fill its rounds, each other token still gets 1 ms in each, up to about ten tokens.
  Beyond that, thousands of calls at once that are just under the line do make others wait. So they do if they share the others' token, or
  have a higher priority. That holds through any number of proxies.
- A proxy **refuses** a call with 429 if 64 of its account's calls from that proxy wait for their turn, or one with the same first key has
  waited for half a second. A holder refuses one that only reads once its account's queue is 0.7 s old, since each copy of it would run. The copies of a write
  share one turn. A proxy cannot tell whether the refused call would have been cheap. So clients that share both a token and a
  procedure can get each other refused. Calls that were let in and do not get their turn in time end with 504.
- If two leaders in a row are replaced while they have an operation, it is not sent to the third, and ends with 504. It may be sent again
  at once. After each further lost leader, that proxy refuses its ID for 10 s.

## When Fletch waits
Safety never depends on these. Getting an answer does.

- **A shelf needs three sure voters of five, or all five.** So while one voter is missing, two that restart together stop it, as does a power cut.
  It then waits for that voter, or for an operator to [confirm disks](../docs/recovery.md#a-voter-has-merely-restarted). With one region lost, one more voter that dies *or restarts*
  can stop a shelf until the region is back or the lost replicas have been rebuilt. With `--replicas 3`, a shelf that has
  lost one voter cannot outlast the restart of another.
  A voter of a new shelf is unsure too, until it has heard its first leader. A power cut that erases a region needs an operator: [a bound](bugs/bug-33-restart-after-a-lost-region.md).
- **A proxy takes requests only with a current atlas.** That is one which the atlas's leader, or over half of all proxies, have confirmed in the last 2 s.
  The leader does so only while it hears [most of the roll](#one-cluster). So a minority refuses, however many regions it spans. After a start or a lapse, a proxy also needs the atlases of two peers, one in another region.
  Proxies that have just started may have old disks, so they count only if all answer.
  So after a power cut everywhere, nothing serves until all on [the roll](../docs/glossary.md) are back, or disks are confirmed.
- **A group in which most voters have restarted at once waits for every proxy,** since any may be [the only witness](#old-disks) of a write.
  It does not wait for one that had been silent for about 5 s before they stopped.
  If the atlas has had no leader since their start, as after a power cut, they wait for that one too, and 5 s for witnesses that they do not know of.
- **A failover waits for express partners.** These are the shelves of the same region that were given an object in the last
  two minutes. A new leader serves nothing until each has a leader and has answered. A stranded shelf therefore also
  stops any neighbour that fails over before it has ended their partnership.
- **An object in a parcel waits for its taker**, and a name that is not in use for its bucket. A busy object's old receipts
  stay where it was, so an operation with an ID as old as those waits for that shelf. Under `pull` the object carries digests of the last 5 s of them, and a new ID then does not.
- **Under `--placement pull`, an operation that starves moves.** If its ID is 5 s old, and its origin's shelf has lately waited
  0.7 s in vain for one of its objects, it goes to the shelf of that object's bucket and pulls its objects there, so that a backlog
  on the same objects shares each gathering. It then also waits for that shelf.
- **Under `--placement pull`, a rush on one object** may be refused with 429, but can also
  leave 504s and a backlog. In [the audit](runs/the-first-audit.md#findings) a write took 30 s, and under a heavier load with further faults 77 s.
- **A holder that is slow but alive** hands its shelves to a fit voter with time to spare after about 2 s ([what counts as slow](../docs/alerts.md#fletchproxyunfit)). It keeps
  them if there is no such voter, or if it is only busy or shares its processor. Links that add under 50 ms, and the loss of under a fifth of its time, go unnoticed.
  A starved proxy keeps a shelf that is not its own for the first 15 s, since the cause may follow the shelf.
  One that is starved and falls 0.3 s behind also refuses its own clients, if a neighbour is fit.
- **A proxy that hears no other region for 0.8 s** refuses everything with `Retry-After: 0`, and ends the requests that it has once they are 0.7 s old.
- **Joins, leaves, deploys, tokens, listings and the rebuilding of replicas** need the atlas's five voters to have a quorum. Operations
  and failovers do not, but for the permits below. If it is gone for good, [`fletch recover-atlas`](../docs/recovery.md#the-atlas-has-no-leader) goes on from the newest copy that is left, and loses no object.
  A deploy is confirmed only once most proxies have it, so the loss of fewer does not undo it.
- **A shelf that misses one of its voters needs a permit**, from the atlas's leader, from any one shelf that has lately heard all of its own, or from most proxies. A holder needs one within 10 s, and a new one after a failover at once.
  So a shelf that has its quorum stops only if it hears none of those.
- **A request without `Fletch-Sent`** waits for [a proof](#a-freeze-through-a-recovery). That is a round trip to the slowest voter of its proxy's shelf: a few milliseconds more if two other regions are near. If that voter is missing it is one to most proxies, and at first 0.3 s more.
- **A shelf whose majority is gone for good** stays refused until an operator [recovers](../docs/recovery.md) it. That is the one act
  that may break P1 to P3, and it says what it could not prove.

## Where the code departs from its first design
| The design | The code | Why |
|---|---|---|
| Nothing leaves a holder before it commits | inside a region, an object with no uncommitted history leaves before its *give* commits | a checkout over two shelves pays one commit and not two. The price is the wait for partners above ([journal](express-parcels.md)) |
| Results and parcels leave from the holder, once it knows of their commit | those bound for another region may leave from the replica that completes the quorum | a remote checkout saves about half of each of its two commits ([journal](couriers.md)) |
| A restarted replica counts toward no quorum, and a separate inquiry resumes a shelf after a power cut | an unsure replica counts if all voters answer | one rule covers votes, acknowledgements, reads and power cuts, with the same bound ([journal](rejoining.md)) |
| An arrow points to a tree neighbour, stamped with move count and term | it names a shelf, stamped with the move count | it stays right when the tree heals or the shelf fails over |
| A hot object's receipts are sent ahead of it | they stay behind, and are asked for only by an ID as old as they are | it moves as lightly with a million as with a hundred ([journal](receipts.md)) |
| Every entry goes to all replicas at once | at once only to the fastest quorum, and to the rest in batches | a shelf's cost is its packets and syncs ([journal](thrift.md)) |
| A watch's subscriptions end at the holder, which pushes each commit | they end at a root, usually the holder, which makes ordinary reads | a state is then as right as a read, wherever the object has gone ([journal](watches.md)) |
| State in Pebble | state in memory; Pebble has logs and small snapshots | no read waits for a disk ([journal](disk.md)) |
| Protocol buffers; `net/http` | MessagePack on plain structs; `fasthttp` | no second set of types; less CPU and memory ([journal](http-server.md)) |

## The budget of memory, in full
`--memory` is the most that a proxy's process may take: at least 512 MiB, and by default 75% of the machine's memory or of its
cgroup's limit. Give all proxies the same, since a shelf takes only what its fullest replica has room for. It is divided like this:

| Share | For | When it is used up |
|---|---|---|
| half, after the first 192 MiB | data: the objects, receipts, outboxes and recent logs of all its replicas | writes are refused, as below |
| 1/16, up to 32 MiB | large request bodies | 429 |
| 1/16, up to 256 MiB | answers over 8 KiB that clients have yet to take | a client that has had a second loses its connection. Failing that, a read gets 429 and a write 504 |
| 8,192 connections a GiB | clients, unless `--max-connections` says otherwise | [whoever has most loses one](../docs/security.md#when-connections-run-out) |
| 1,024 TLS connections a GiB | of those, the ones that have shown no token yet. The peer port has as many, up to 1,024, for those that are not yet known as members | an address whose last connection in such a crowd showed no token loses one to any other. Otherwise the address that has most loses one. If that one is under 2 s old, and its address has about as many as the newcomer's, a new client is closed instead. The peer port closes no newcomer, and favours the addresses of members |
| the rest | garbage between collections, and replicas that are rebuilt here when another proxy is lost | |

An object counts as its value, twice its key and 200 bytes, and a receipt as its outcome and 56 bytes, on each of five replicas.
A receipt's outcome includes what a writing txn got and what a procedure returned, and stays for `--receipts`.

| Data, of its share | `fletch_memory_pressure` | Writes that get 429 `out_of_memory` |
|---|---|---|
| under 70% | 0 | none |
| from 70% | 1 | those that add over 4 KiB, counting their receipt and less the values that they replace |
| from 85% | 2 | those that create an object, or add over 512 bytes |
| from 100% | 3 | all but deletes of existing objects, and writes that free memory |

From 70% on, each proxy also refuses the writes of the [users](../docs/callers.md#limits) whose receipts take most, until those expire. It spares anybody with under 8 KiB
(about fifty calls), and those who hold least, up to an eighth of what all its users hold. Service tokens are not counted.

Under 100%, none of this holds up a [follow-up](../docs/follow-ups.md#limits) for 0 seconds later, since it finishes work that was let in.
From 70% on, a shelf takes no objects for good but those of a shelf that retires, and a few busy ones. It borrows what its operations need.
At any level, a shelf gives values of over 4 KiB to operations at an 80th of its proxy's share a second, and at least 2 MiB a second. The oldest operation goes first.
Reads, retries of writes that have run, failovers and rebuilds go on at any pressure. Writes resume by themselves once there is room.
A proxy is given a lost one's replica, or a retiring shelf's objects, only if it stays under 70%, or is at most half as full again as that shelf's emptiest voter.
The same goes for a shelf that it would adopt. A proxy is given its own shelf even without room, unless it has less memory than one of the voters and the shelf would take it beyond its share, or beyond 70% by itself.
It then gets a new shelf after `--retire-after`, once another has room for the old one's objects. A proxy that restarts still loads all that is on its disk, and keeps the replicas in which it was not replaced, so do not give it less memory than those need.
A recovery prefers proxies that have room, but does not wait for any.
Where no proxy has room, a shelf keeps its dead voters until proxies are added, and a leave waits. `fletch status` names such shelves. In a cluster that is full everywhere, losing proxies
can still take the survivors beyond their share, and at about 180% beyond `--memory`.

A holder also spaces out its large operations, to about 8 MiB a second of writes over 4 KiB and 64 MiB a second of answers
over 32 KiB, in each of three classes of size. While its syncs take over 10 ms, those writes go up to 16 times slower, and they take up to four seconds to recover. A proxy has
1 MiB of large requests of each class on their way to holders at a time. One that has waited two seconds for either turn gets 429.

Outside the shares are the queues of links, which hold up to 16 MiB for each peer that is slow to read, and a replica's old state
while a snapshot replaces it. While a snapshot travels, its leader keeps the log that follows it, up to the size of the state, and that counts as data.
