# Backups

## The problem
Someone who tried Fletch as a new user would gave the verdict "not for production", first of all because there was no backup. Replicas do not undo a bad deploy.
A listing is no backup: it reads each key at another time, so a cart may hold seats that its block has not given up. There is no global log to take a position in, and at
peak thousands of objects a second are between shelves.

The goal: at peak on 400 proxies, with 2 million objects and a holder killed meanwhile, at most 60 s and at most a quarter more on the p99 of checkouts. And no cost while no backup runs.

## The cut
| Option | Verdict |
|---|---|
| Stop all writes, wait for the parcels, copy | A global stall of at least a round trip to the farthest region, and of a second if a holder dies. Not built |
| Timestamps on versions, and read at one | Every object would keep old versions all the time, for a backup a day. Not built |
| A marker in each log, whose number messages carry | Chosen. With no backup it costs one small number in three messages, and one comparison |

It is Lai and Yang's variant of Chandy and Lamport's snapshot: no ordered channels are needed, and the outboxes already are the channels' contents. The number is the version of the atlas that
announced the cut. That is above every marker that any shelf had before, so all that was acknowledged earlier is before it. It also means that no message has to ask for a marker.

The first sketch was "a parcel carries the marker, and the copy with most moves wins". Going through it found four holes. Each now has a story and a deliberate breakage.

1. **The answer must carry it too.** A parcel from before the giver's marker is taken after the taker's. If the giver hears so and forgets it before its own marker, neither part has the object.
   The answer to a fence has the same effect, since a new leader drops the copies that its partner took. Spin finds the first in 23 states, and the second in 129,490.
2. **Most moves is not enough.** An old copy in an outbox beats nothing at all, and nothing is what is left of an object that was deleted and reclaimed. We could have compared lanes' numbers, but
   an express give that is adopted late leaves a stale copy on the shelf itself, and sorting those out would have changed the fence. Instead the buckets' directories say which names were in use. That also
   gives a check for free: a name without a copy is an error, so a part that went missing cannot pass unnoticed.
3. **An entry keeps only an object's last write.** With a marker in the middle of it, a later write took the place of an earlier one, on the wrong side. The marker now ends that merging.
4. **A retired shelf's last numbers come by the atlas,** which carries no marker. One more rule in the core would have closed that. But a shelf that retires may also take its part away, so the backup has to
   be able to start again anyhow, and it does. Only the first seconds are at risk: once all markers have been seen, parts outlast their replicas.

Couriers needed nothing: they only send what has committed, and a parcel that they carry is stamped like any other. Two stories have since confirmed that. A shelf that opens meanwhile needs no rule either. The backup asks the atlas for the list again, until one from after all the markers has nothing new.

### One instant
[Bug 10](bugs/bug-10-backup-not-one-moment.md) replaced the clocks and the fixed hold of this section and the next: the shelves now wait for each other.

Markers give a cut that respects all that operations pass to each other through objects. Clients are a channel too. If one shelf marks 100 ms before another, a client can finish a payment after the first marker and issue the ticket
before the second, and the backup has the ticket alone. Without clocks, only holding back answers until all shelves have marked can prevent that, which is the stall again.

So the cut is announced 2 s ahead, and every leader marks at that time by its own wall clock. No answer comes sooner than half a commit across regions, which is when a courier has it. So clocks that agree to about 10 ms made it one instant, which [was too much to ask](#it-was-not-one-instant).
Reads spoiled this at first sight: one that comes after the instant could miss a write from before it that was still committing. Such a read now waits for the marker. Wrong clocks
cost only this extra promise. The lab measures it, as `overlap_ms`.

### It was not one instant
The one backup that was taken on 400 real proxies ([backup-400-2](runs/reports/busy-hosts/backup-400-2.json.gz)) has an `overlap_ms` of 48, and we called it "met" all the same. It had an operation that was sent 48 ms
after the answer to another, which it lacked. No operation was torn and the books balanced, since the two shared no object. But a client that had made the second because of the first would find only the second after a restore.

The report does not say why. The proxies' clocks were not recorded, and the holder was killed about 0.6 s after the cut. In the simulator, right clocks give no overlap at 400 proxies, and clocks that are spread over 80 ms give 49 ms.
So we think that the forty machines' clocks differed. Looking for other causes found a real one: a leader whose term began after the cut's time served for one round before it marked, and that round had all the writes that had waited for it.
That gave 685 ms with right clocks. It now marks first.

| Option | Verdict |
|---|---|
| Hold answers until the atlas says that all shelves have marked | It needs no clock. But it stalls the world for two round trips to the atlas's leader, and one shelf without a leader stalls all the others. Not built |
| Record when each shelf marked, and take the cut again if the times differ | The times come from the very clocks that are wrong. Measuring those from one place is only as exact as half a round trip, up to 125 ms. Not built |
| A leader proposes nothing for a fixed time after its marker | Chosen. It is one line, and no shelf waits for another |

Nothing behind a marker is answered before it has committed. So the earliest answer after the cut comes 200 ms after the first marker, and the last operation before the cut was sent before the last marker. The fleet's size does not come into it.
We took 200 ms because a regional checkout that waits so long still stays under the p99 of all checkouts, which is about 250 ms.

Each of 400 simulated proxies wrote its own key every 10 ms, for a second around the cut. Each cell is one run ([the output](runs/reports/one-instant/README.md)).

| Clocks spread over | Overlap without the hold | With it |
|---|---|---|
| 0 | 0 | 0 |
| 80 ms | 49 ms | 0 |
| 190 ms | 159 ms | 0 |
| 300 ms | 260 ms | 72 ms |

The slowest write waited 47 ms without the hold, and 243 with it. The median stayed at 22.

On 10 real proxies, the p99 of checkouts during a backup of 3 s was 1.15 and 1.18 times that before it under `peak`. **Under `hot-block` it was 1.38 times,** where the goal for `peak` is 1.25. An earlier try, whose report was not kept, had 1.04.
A backup of 400 proxies takes 11 s, so the hold should weigh less there. **But it has not been repeated on 400 real proxies.**

## Getting it out
Every replica copies its objects' headers when it applies the marker, as it does for a checkpoint. So a failover costs nothing, and neither do up to four restarts. Only the replica that is asked sorts its part, outside the core and on a borrowed
processor. Sorted, all replicas' parts are the same, so the command can turn to another in the middle.

The command asks replicas directly, beginning with each shelf's last voter, which no commit waits for. Relaying through one proxy would have needed only one URL, but would have put half a gigabyte through that proxy, and on the links that the logs use.

Merging 400 sorted streams as they arrive would wait a round trip for each page whenever neighbouring keys are on one shelf. So pages go to a temporary file first, at the network's pace, and the cluster is let go before the merge.

## Whatever is backed up must restore
A value could be nested 10,000 deep, which is the parser's limit. A backup's line adds a level, so one such value made every later backup useless, and nobody knew until the restore.

- **The command now checks what it writes,** with the code that a restore reads it with. Reading it back from the destination would also catch a store that lies, but it doubles the transfer, and fails with credentials that may only write.
- **That alone would let one value stop all backups,** so the limits at the door now leave room. Values may be nested 200 deep, which is what procedures already had. A limit just under 10,000 would have
  narrowed the API less, but Python's parser gives up near 1,000, and a listing would fail for all its keys. The setup stops growing at half of what a restore takes, and an import may use half of the regions and versions.
- **Numbers stay unlimited.** Only Python could not read the longest, and its client now can.

One way to a failing backup is left: an object whose follow-ups make a line of over 8 MiB. The 256 that a procedure may put on it stay under that, but an import can come close and the object then grow.

## Restoring
Ordinary transactions would have gathered their 16 keys on one shelf, and could not have carried follow-ups. So each object is created directly on its bucket's shelf, and a version above the floor (below) shows that it has been loaded. That makes every step safe to repeat, and
an interrupted restore needs no record of how far it got.

- **Never half.** The atlas says that a restore is under way, and nothing is loaded until every proxy has that on disk. We first meant to check for emptiness only after closing, which is exact. But then a mistyped URL would close the production cluster
  for two seconds. It is checked before and after.
- **When it is empty.** "Exact" was wrong: the shelves report at different times. An object could leave one that had yet to report for one that had, or be written by a stand-in leader between two reports of its home.
  A cut would have given one moment, but a shelf can mark while its leader still serves, so the cluster would have had to close first anyhow. Once it has, it is enough that nothing moves: a closed shelf
  takes no parcels, and only reports count whose leaders have shown since then that they lead. That costs one more version of the atlas, and up to a second.
- **Deploys meanwhile** were accepted, and then replaced by the backup's modules just as the overdue calls began to run. Keeping the later one would need each module's atlas version, and would pair
  a backup's objects with code that nobody chose for them if the deploy came from a pipeline. They are refused.
- **What is empty.** At first it meant no object at all, and a name in use counted as loaded. But a deleted object leaves a stub for five minutes, and a new `fletch dev` has examples, so the first thing that anyone would try was refused.
  Now stubs do not count, and a load follows forwards to them.
- **Reading twice.** The source is read once to check it and once to load it. A checksum at the end of a file would come too late the second time, when wrong lines are in and pass for loaded. So the first reading notes a sum for each megabyte.
- **Versions.** Keeping them would let the new cluster make a version again that the old one had made after the backup, with another value, and `If-Match` would pass. Adding the old version to a floor would double the numbers with each
  generation of restores. So all objects start just above one floor, as etcd's `--bump-revision` has it.
- **Retries.** Restoring receipts would help only in the five minutes that they are kept. The backup has just the dates of all IDs that have run, taken from the receipts and not from a clock, and those get 410.
- **Missing regions.** Renaming keys would break every value that names one. A region without proxies in the atlas would have been 300 ms from everywhere, so all such keys would have gone to the first region, and the tree would have
  had to avoid it. They are a list in the restore's record instead, and their buckets are spread over all shelves.
- **Secrets.** Encrypting under a passphrase would have made the objects unreadable to `jq`, and one more key to lose. The one usable secret, which signs messages, is left out unless asked for. That is also the safe
  default for a rehearsal, whose messages receivers then refuse.

## What was measured
Real proxies on one 32-core machine that had a load of 60 to 110 from other work, with the world's delays and the mix of `peak`. Each line is one run, and all were checked. The p99 is of the checkouts
during the backup, beside those of as long a time before. With 2,000 checkouts or fewer on each side, and that machine, it is noisy.

| Proxies | Objects | Operations a second | A holder is killed | Backup | p99 before, during | Restore into 6 proxies |
|---|---|---|---|---|---|---|
| 18 | 90,000 | 6,750 | no | 2.9 s | 230, 215 ms | |
| 18 | 90,000 | 6,750 | no | 2.8 s | 162, 204 ms | |
| 18 | 90,000 | 6,750 | yes | 3.7 s | 261, 476 ms | 2.3 s |
| 10 | 800,000 | 3,000 | yes | 5.3 s | 175, 711 ms | 26 s, with the start and the listing |

Two of those seconds are the notice. No backup started again, all balanced, and every overlap was 0. In so small a cluster the killed holder has over 1% of the checkouts, so its failover is the p99. These runs do not settle the goal for 400.

With no backup, `peak` on the simulator (40 proxies, one seed) had a p99 of 179.7 ms and 506 wide-area bytes an operation before, and 180.0 ms and 509 after.

2,500 seeds with four to six backups each, and a restore in about a tenth, found nothing. But the first 1,600 of those were weak. With the parcel's marker deliberately ignored the random simulator still passed, since all shelves marked within milliseconds.
It now keeps the atlas from most proxies for up to 3 s, and catches that.
