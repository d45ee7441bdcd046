# Listing: a page costs what it returns

Since [bug 8](bugs/bug-08-frozen-holder.md), a quorum confirms each read, and the holder's lease only keeps elections rare.

## The problem
For each page, every shelf scanned and sorted all the names that its buckets had lent: 37 ms on the core for 133,000, which is a
fifteenth of two million. Each shelf then sent a whole page of names, and each name was read with its value, which was thrown away.

## The index
- **One ordered set of names for each shelf,** beside the buckets' maps, needs one search a page. But it stores every name again on five
  replicas, and a bucket that moves must be picked out of it.
- **Each bucket's map becomes a B-tree** (chosen), and a page merges the shelf's buckets. We took `tidwall/btree`, which has iterators for
  the merge, and copies that share their nodes. So a draft or a snapshot no longer copies the loans, and a parcel no longer sorts them.

`go test -bench Names ./internal/shelf`, three runs: 36 to 37 ms a page before, and 67 to 101 µs after. An object with its loan took 300
bytes before and 270 after. The leader's draft also keeps its objects' keys in a B-tree, so that the sweep begins with a copy and not a
sort. Followers do not, since every move would pay for it five times. A new leader still sorts its keys once.

## Asking 400 shelves
Names are hashed to buckets, so any shelf may have the next one, and all must be asked. Each is asked for twice its even share and four
more, and says whether it stopped short. The page ends where the first one did. For 1,000 keys on 400 shelves that is 3,600 names in
place of 400,000. If the names belong to one region, only its shelves have any and the page would be short, so those are asked again for
more. In `TestAPageCostsWhatItReturns`, a page of 100 moved 1,299 names when each shelf was asked for all of it, and now under 300.

A page still sends one message to each shelf, however few keys it returns. Only buckets that are ranges of keys would cure that, and
they would put all new keys of one prefix on one shelf.

## Values
The sizes are not known beforehand, and a thousand of the largest are 256 MiB. So each read may bring only an even share of the page's
1 MiB, and otherwise brings the size. The page is cut by those sizes, and the large values within it are read again. A page without values
gets none. These reads do not count as demand, and leave no arrows at the origin.

A page is up to a thousand reads, so a token gets two at a time from a proxy. That bounds what listings can put in anybody's queues.

## An old atlas
A listing is complete when it has heard every bucket, and which buckets exist depends on the regions. A proxy that had not heard of a
new region left out its keys. That was rare, since old shelves soon hand the newcomer some buckets, and the listing then waits for those.
Having the shelves report their versions would make it rarer, but all of them can be behind. Only the atlas's leader knows, so each page
asks it too. It answers under its lease, or else after committing a version. The price is that listings need the atlas to have a leader.

## Measured
`fletch-lab attack listing --size 2000000 --memory 2048 --for 15s`: 120 clients list through fifteen proxies, which share six cores with
them. One run each; "before" is f17cc18.

| | Elections | The neighbour's failures | Its local p99, ms | Pages answered | Most RSS, MiB |
|---|---|---|---|---|---|
| before | 49 | 4,489 of 4,500 | 98 → 10,477 | 0 | 787 |
| after | 0 | 0 | 96 → 104 | 1,520, with 1,018,000 keys, all checked | 628 |

Still in one go on the core: the copy of a shelf's objects for a snapshot or a new draft, and the giving away of a retired shelf's objects.
