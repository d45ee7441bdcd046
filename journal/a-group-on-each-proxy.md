# One Raft group on each proxy, and objects that move between groups

*Written after the fact, from the design, the code and the history. No rival was built, so the options were judged on paper. The design names only ranges with
two-phase commit, one leader and Quiver's repair as rejected; the other rows are how we would answer today.*

## The problem
Halden asked for one holder for each object, and for objects that move to their users. It also asked that a confirmed write survive the loss of a region.
Quiver, where the first idea comes from, repairs a lost holder by reviving its parent's last copy, so finished updates vanish. So every object needs a replicated log.
The question was what shares a log: there are 2 million objects and 400 proxies, and a checkout writes two to five objects at once.

## Options
| One log for | A checkout | Why not |
|---|---|---|
| the world, as in TigerBeetle | one commit, after a trip to the leader | Most shoppers are far from any one leader. One PostgreSQL later showed it: a median regional checkout of 138 ms against our 21 ([one run](treating-the-peers-fairly.md)) |
| a region | one commit | One core and one memory carry the region, and its failure stalls all of it ([express-parcels](express-parcels.md)) |
| a range of keys, as in CockroachDB and TiKV | two-phase commit | A cart and its event are in different ranges. The hot block would be locked for a commit at a time, and Halden had measured about 45 writes a second that way |
| each object | two-phase commit | The same, with 2 million groups to elect and keep alive. Each move would be a change of voters |
| **each proxy** | bring the objects to one log, and commit once | Chosen |

With a log for each proxy, "who holds this object" and "who leads this group" are one question. Nothing is locked, so the holder runs the next operation on
the uncommitted result of the last, and one entry carries many. A failover is one election among five proxies, whatever the size of the fleet.

## What it has cost
- **Moving an object is a protocol of our own,** and most of what had to be proved ([models](models.md)).
- **A move is a second commit.** [Express parcels](express-parcels.md) hide it inside a region: 1.33 floors at p99 against 2.48 ([placement](placement.md)). [Couriers](couriers.md) hide about half of it between regions.
- **Small groups do not batch.** We had counted on many operations in each entry. That holds for a hot block, but at the peak there are 0.36 entries for 0.35 writes, and packets and syncs
  are most of the cost ([fewer-packets](fewer-packets.md)). The one PostgreSQL used 0.58 of our CPU, in one run whose report was not kept.
- **Many groups give many chances to lose a majority.** If a tenth of the fleet vanishes at once, 3.2 of 400 shelves are stranded on average ([replica-placement](replica-placement.md)).
- **Objects that are all used together end up on one proxy,** which then limits them ([the-centre](the-centre.md)).

## A wrong guess
We tied a shelf's life to its proxy's, so each proxy that left emptied its shelf into a neighbour's. A deploy at 400 proxies collapsed on what that left in the atlas.
A shelf now outlives its proxy, and the next to join adopts it ([rolling-deploys](rolling-deploys.md)).

## What would change our mind
A workload in which most operations join busy objects at random. Gathering then ends on a few proxies, and two-phase commit would at least spread the work.

## Where Fletch departs from Quiver
From Quiver (Reiter and Samar, 2008) come the tree of proxies, objects that migrate to their users, and pointers that reverse behind them.

| Quiver | Fletch | Why |
|---|---|---|
| A lost proxy's parent revives the last copy that it saw | the shelf's replicas elect a new holder | no finished update may vanish |
| The tree carries the objects and orders the operations | logs and parcels do | the tree can heal without agreement, and parcels can skip it |
| Every update pulls its objects | an operation visits a busy object | a hot object would spend its life in transit |
| Objects are gathered one at a time | all at once | the wait is that of the farthest, and not the sum |
| Strict serializability makes reads dearer | every read pays a round trip to a quorum | reads are never stale |
