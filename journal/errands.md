# Errands: how an operation finds its host

## The problem
An operation must decide where to run without knowing where its objects are or how busy, and for a remote checkout one wrong
guess is a second trip round the world. The targets leave room for exactly one.

## The design
The operation itself walks. Hops inside a region cost well under a millisecond, so it looks at every object that seems to be
in its region. If those are light and few it takes them abroad unasked; otherwise it goes alone, looks, and then picks a host.
We first sketched a probe round from the origin (about 15 messages a checkout) and a "no, come here" answer to every pull; the
walk needs neither.

## A wrong guess: the lighter goes to the heavier
That is the design's rule, and by rate alone it is wrong for this shop. A cart is used about 0.06 times a second, and the
coldest seat blocks 0.005, so blocks would scatter after carts and every checkout would gather from three shelves. Rates under
4 a second therefore count as zero, and then the fewest objects move, and in a tie the earlier key.

## A failure: gridlock
The first version let the shelf with more visitors win between two busy objects, expecting the rich to get richer. On 40
machines `gridlock.json` collapsed: 973 of 2,000 operations a second answered, a median of 18 s, 63,000 hops a second.

| Cause | Change |
|---|---|
| Shelves start equal, and measured masses are late and noisy, so two operations disagreed on the winner and pulled both ways | A fixed order of shelves (central regions first) decides, unless one side is 16 times busier or has 4 times the visitors |
| Only operations that ran were counted, so an object that was fought over looked idle, and was carried off as luggage | Demand is counted when an errand calls |
| An operation that had chosen its host on old news dragged objects back | A want names its rival, and the holder declines it if the operation had better come |
| Origins repeated every 0.8 s, and each repeat walked too | Repeats back off |

With all four the same run has p99 1,268 ms in its first 6 s and 264 ms after, with every operation answered. In the simulator
(`internal/gather/gridlock_test.go`) the groups are on one shelf after 4 s. We did not measure the four changes apart.

Nothing starves: after a bounded number of stops, or a second of waiting, an errand insists, and then the oldest wins.
(Later, waiting came to count only for an errand with a busy object of its own: see [failover.md](failover.md).)

## Arrows name shelves
The design's arrow points to a neighbour, and must be rebuilt when the tree heals. Ours names the shelf, with the move count;
the neighbour follows from the tree of the moment. The paths are the same, failover and healing change no arrow, and every
arrow is also a shortcut. Visits do not turn arrows at all, since the object is back in a moment.

Each hub passes the turns that it sees to its region five times a second. Most requests then need one hop, and a cart goes
straight to an event that the arrows agree on, without being fetched.
