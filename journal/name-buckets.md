# Name buckets: who owns a key that does not exist

*Written after the fact, from the design, the code and the history. No rival was built, and the design records none: the options are how we would answer today.*

## The problem
Any key can be on any shelf, and custody says which. But a key that nobody has written is on no shelf. Two proxies could each create `cart/7`, and both be its holder.
Nor can a search prove absence: the object may be in a parcel, or on a shelf that is cut off. And a retry of a create or a delete needs its receipt, though there may be no object to carry it.

## Options
| Who decides that a name is free | Why not |
|---|---|
| All shelves, asked in turn | 400 messages for each new cart, and any stranded shelf stops them all |
| The atlas | Every new cart would cross an ocean to one leader. The atlas must stay off the path of operations |
| The owner of a range of names | Listing would be cheap, but all new keys of one prefix would fall on one shelf ([listing](listing.md)) |
| Nobody: names are made unique, as UUIDs are | Clients choose their keys, and `If-None-Match: *` must work |
| **A bucket, found by hashing the name** | Chosen |

## How it works
- A key's bucket follows from the key alone ([bucket.go](../internal/core/object/bucket.go)). `cart/7@osaka` has one of Osaka's 128, so creating it there crosses no ocean. Keys without a region share 1,024,
  which are spread over the world. Both numbers are from the first commit that had buckets (`58acc51`), were never measured, and are fixed for a cluster's life.
- A bucket lives on a shelf, chosen by rendezvous hashing, and moves by parcel as an object does. So a shelf that opens or closes moves only its own share.
  Each shelf is first dealt one of those without a region, [for its follow-ups](follow-ups.md).
- **An absent name is an object too.** The bucket makes a *stub* for it, which moves, carries receipts and is written like any object. A delete leaves one. So creating and deleting need no protocol of their own.
- The bucket takes a stub back once its receipts have expired. It keeps only the highest version and move count of all such stubs, and starts new ones there. So space is reclaimed, and a key's version never repeats.
- It also records one place where each name has been. From there, forwards lead to the object. That is how an object is found when every arrow is lost.

## What it has cost
- Every name is kept a second time, in its bucket, on five replicas.
- A key without `@region` is usually created far away.
- A listing must ask every shelf, since any may have the next name.
- Naming an absent key in a call leaves a stub for a while, so users are charged for it ([callers](callers.md)).
- A region's keys can be created on at most 128 shelves. Regions of more than 25 proxies have not been tried.

## What we had wrong
- A bucket heard of a move before its parcel was taken. If the giver was then lost, the trail ended at a live shelf, and nothing showed that the object was missing. It is now told only after the take ([recovery](recovery.md)).
- A proxy with an old atlas did not know a new region's buckets, and its listings left out those keys ([listing](listing.md#an-old-atlas)).
- The test that a bucket never says "not found" of a name in use could not fail: arrows led around the bucket ([breaking-the-rules](breaking-the-rules.md)).

Buckets also did two jobs that nobody had planned. A cart bound for a far region is addressed to the event's bucket, which passes it on ([express-parcels](express-parcels.md)).
And a backup takes from them which names were in use ([backups](backups.md)).
