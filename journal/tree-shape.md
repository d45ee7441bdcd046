# The shape of the tree

*Written after the fact, from the design, the code and the history. The shape has been chosen in the same way since the core's first commit (`79e1322`). The table was computed for this file, and no other shape has run on proxies.*

## The problem
Halden's design joins all proxies in a spanning tree, and leaves its shape open. Every path through a tree is at least as long as the direct one.
The tree must also mend itself when a proxy dies, without waiting for anybody's agreement.

## Inside a region
All proxies hang from one *hub*. Hops there cost almost nothing, so a deeper tree would only add proxies that can fail. A star also gives the region one place where its reads
and subscriptions merge. The hub is the oldest proxy that answers and is fit, so everyone knows its successor in advance.

## Between regions
These are round trips between all pairs of the 40 regions in `world.json`, in ms. `go test ./internal/core/locate -run MinimumSpanningTree -v` prints them.

| Shape | Nearest 10% | Median | Farthest 1% |
|---|---|---|---|
| Direct, with no tree | 29 | 130 | 250 |
| The minimum spanning tree | 49 | 213 | 555 |
| The star that is best in the last column | 116 | 238 | 396 |
| **A blend of the two** (chosen) | 56 | 198 | 411 |

The minimum spanning tree makes long chains. A star sends neighbours through a far centre, and hangs the world on one hub. The blend is Prim-Dijkstra: a region joins where its own edge,
plus some share of the path from there to the root, is shortest. [shape.go](../internal/core/locate/shape.go) tries four shares from each of the six most central regions, and keeps the tree
with the least sum of squared paths. Those two counts were not tuned. The best tree that the design knew had 442 ms in the last column.

The controller does this from measured round trips, whenever one has changed enough to matter, so no operator describes the world. The children of a silent region attach to its parent.

## No shape was good enough
The best of them still adds about 150 ms to the slowest 1%, and that is the number that matters. So requests, parcels and answers go straight to their shelves.
Sending them along the tree was built too, and lost: remote checkouts had a p99 of 492 ms against 314 to 320. We had expected batching to pay for the longer way, and it saved nothing ([placement](placement.md#shortcuts-against-the-tree)).

The tree carries what many proxies want: news of moves, the atlas, and [watches](watches.md#along-the-tree-or-straight-to-the-holder). So by default its shape hardly touches a checkout, and we have not worked on it since.

## What we had wrong
All of it was about who is alive or how far, and none about the shape. [journal/early-bugs.md](bugs/early-bugs.md) has each.
- A hub that could not hear went on talking, and so stayed in the tree. So did one whose answers all came 2 s late. Only a prompt answer to a ping counts now.
- A region that was slow for some seconds seemed to have moved, and the tree was reshaped. A sample now counts for five to ten minutes.
- Two proxies that disagreed about a hub bounced each request 64 times.
- Hubs were the first to be overloaded when every version of the atlas went whole to every proxy ([rolling-deploys](rolling-deploys.md)).
