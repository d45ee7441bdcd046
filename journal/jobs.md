# Jobs: a call for every key, and an archive

## The problem
A new user refunded 50,000 orders with a script: 29 s to list them, and 79 s to call. Killed and run again, it repeated 13,042 calls to find its place.
Finished orders had no way out of memory, since a feed's table deletes what Fletch deletes. `lab/jobs/refunds.py` repeats the refund, beside a sale of 100 holds a second.

## Where the time went
Nothing was busy. A page of 1,000 keys took two round trips to the farthest shelf, 0.58 s, and a call took 190 ms. Both only needed more at once.

| For the listing | |
|---|---|
| Split the prefix into ranges, and list those side by side | needs to know how the keys are spread, and a token gets two pages at a time |
| List the buckets' names, and read none | one round trip, but a deleted key's stub would get a call |
| Pages of 10,000, with a read for each key | 10,000 reads in one round of the core |
| **Pages of 10,000, with a census** (chosen) | each shelf says in one message which of the page's objects rest there. Only the others are read |

The census alone took the listing from 29 s to 2.3 to 2.6 s. The floor for five pages of one round trip each is about 1.3 s. Its second round trip could
only go if every shelf sent a whole page, since all of a page's objects may be on one. Pages with values still have 1,000 keys, and they bound `archive`.

## Never twice
| | |
|---|---|
| Save a cursor each second, as the importer does | a second's calls run twice |
| Derive each ID from the job and the key | an ID is good for five minutes from its date, and a job may take hours |
| Reserve IDs for a page ahead | after five minutes the whole page is unknown, though most was never sent |
| **Enter each ID in a file, and sync before sending** (chosen) | only calls under way are in doubt. All who wait share a sync |

The file is also the set of called keys that the second pass needs. It is a few ascending runs, which are read beside the listing, so it takes no memory. It takes 168 bytes of disk a key.

| Keys | 1,000 | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|---|
| Resident at the end, MiB | 70 | 87 | 96 | 100 |
| At most | 70 | 88 | 113 | 132 |

That was one run each, with three proxies. A thousand keys end before the window has opened all its connections.

**Memory goes with the calls under way, and not with the keys.** Each has a connection and its goroutines, about 55 KiB. To show that, a stand-in answered the listings and the calls, and `--parallel` was fixed. Each figure is one run.

| Calls under way | 64 | 64 | 256 | 256 |
|---|---|---|---|---|
| Keys | 1,000 | 30,000 | 30,000 | 1,000,000 |
| At most, MiB, of which 30 are the program's file | 44 | 46 | 56 | 61 |
| The live heap, MiB | 3 | 4 | 7 | 7 |

So with the default of 1,024 a long job still takes more than a short one. HTTP/2 in the Go client would save most of that.

## The archive
The first sketch deleted a key on condition of its version. After a crash, and once the receipt has expired, an absent key then does not say whose delete that was.
So the value is always replaced by a marker first, which can be recognised, and `--delete` removes the marker in a second write. The marker had to be the default anyway, since an absent order looks new.

A lock on the table was considered and dropped: a pooler breaks it, and a killed command's write can arrive after its lock has gone. Every change of a row is a compare-and-swap instead.
[The package](../internal/cli/archive/archive.go) has the argument. Erase's look for follow-ups costs four listings of all shelves for each key, so the archive makes those four once for a batch of up to 5,000.

## Beside a sale
Ten proxies in five regions, on a quiet machine of 32 cores, in turn. The script has 128 threads, which gives the user's rate. The sale alone has a p50 of 45 ms and a p99 of 67 to 68.

| | The refund, s | The sale's p50, ms | Its p99 |
|---|---|---|---|
| the script, at 8ec7f463 | 109.3, 110.9, 103.8 | 46 | 69, 69, 69 |
| `each` with the importer's window, at beb09cb7 | 14.8, 17.1, 15.8 | 72 to 76 | 170, 156, 168 |

That window let the median task take a quarter longer than its best. For tasks of 190 ms that is a queue of up to 47 ms, and the sale stood in it.
It now goes by the quickest tenth, allows 10 ms, and starts tasks evenly.

| In turn, with every order checked | The refund, s | The sale's p50, ms | Its p99 |
|---|---|---|---|
| the old window, at beb09cb7 | 15.3, 15.7, 14.3 | 70 to 79 | 170, 166, 178 |
| the new one, at 107e07dc | 23.5, 23.4, 20.6 | 56 to 58 | 116, 111, 107 |

**So both goals were then missed.** The sale's p99 still rises by two thirds, and the job is 4.6 times as fast as the script, where five was asked. We kept the new window, since the sale matters more.
A `--rate` is what protects a sale: the script's 650 calls a second cost it 2 ms.

## The last figures
The same bed, in turn, with new keys. The script ran on a cluster of 86c36ac3, and `each` on one of 4402b22a. Every order was refunded once, and no hold failed.

| | The script | `each` |
|---|---|---|
| The refund, s | 105.0, 102.7, 113.9 | 19.2, 19.8, 19.5 |
| The sale's p99 alone, ms | 88, 87, 88 | 46, 47, 79 |
| Its p99 beside the refund | 89, 90, 93 | 94, 93, 98 |
| Its p50 alone | 44, 44, 44 | 24, 24, 24 |
| Its p50 beside the refund | 46, 46, 46 | 44, 41, 45 |

The job is 5.2 to 5.8 times as fast as the script, which meets the goal of five. The script was not timed on the newer cluster.
**The sale still does not keep its p99,** which doubled in two runs of three. The p99 alone rests on only 600 holds.

## A second look
These runs had ten proxies on three cores of a busy machine. They count processor time and order well, and say nothing of a sale's p99.

| Suspect | Seen | |
|---|---|---|
| One proxy takes all requests, and is the sale's too | it uses about 0.2 ms more for each call than the others. At 2,600 a second that is over half of the one processor which a proxy usually has | **the likeliest cause.** It fits the delays of 1, 12 and 30 ms at 650, 2,600 and 3,900 calls a second |
| The pages of 10,000 keys | listings alone left the sale as it was | no cause |
| The window itself | it grows until it sees a queue of 5 to 10 ms | so a job without `--rate` costs a sale at least that |
| The second pass | with a `--rate` under 1,000 it took small pages, and called nothing for 3.5 s of 15 | mended. Without a rate it is still the last 2.5 s of 50,000 keys |

**To spread the writes over all proxies failed** (ba4d4d50d). It levelled their processor time, but 6,000 keys took 11.3 s, where one proxy took 7.0, in one run each.
The quickest tenth then mixes pairs of regions, so the window probably takes distance for a queue. It needs a window for each proxy, or the cluster's own word of its queues.
