# Bug 1640: a retirement over links of a few Mbit/s stops healthy shelves

State: open

**For users.** A shelf that retires over links of a few Mbit/s between proxies can stop all others for minutes, above all if its objects are large. Give each proxy 20 Mbit/s or more.

Found by: a test of the operator's tools, on real processes

**How it shows.** Seven proxies had 3 Mbit/s each way, queues of 100 ms, BBR, and 8 MB of objects, on shared cores. After `fletch leave --retire`, shelves and the atlas lost their leaders again and again.
In three runs of three, the leave had not ended after 150 or 300 s, and checkouts had waited for 87 to 188 s. No answer was wrong.

These are single runs, with objects of 1 KB unless it says otherwise:

| Change | The leave takes | Longest wait |
|---|---|---|
| No `--retire` | 16 s | 1.1 s |
| 5 Mbit/s | 23 s | 0.9 s |
| Reno | 42 s | 0.8 s |
| 5 Mbit/s, objects of 200 KB | over 150 s | 15 s |
| 10 Mbit/s, objects of 200 KB | 70 s | 4.3 s |
| 20 Mbit/s, objects of 250 KB | 20 s | 2 s |

With queues of a second, one run of seven broke down.

**Causes.** A build that counted the bytes of each kind of message showed these.
1. A giver sent its parcels again every 0.4 s, however large. Each new leader sent them all again, and gave more at once.
2. Raft repeated its probes, as in [bug 1264](bug-1264-large-objects-flood-narrow-links.md), which has mended that.
3. Full links make proxies unfit, so shelves change leaders, and every snapshot then starts again. That was 200 to 400 snapshots offered in 200 s.

By the code, each window also lets 16 KiB or one object go, whatever the queue. Several of those fill such a link.

**What is mended.** A lane's probes repeat parcels of over 64 KiB at 32 KiB a second, or every 8 s. Bulk waits while such a parcel is being sent again.
Together with a cure of the second cause, 24 MB in large objects then left in 39 and 40 s over 10 Mbit/s with Reno, and took 80 and 86 MiB. Before, that was 66 s and 165 MiB, in one run.
With BBR, one run of two gained nothing, and at 5 Mbit/s the cluster still broke down. The cost is that a large parcel which is lost twice waits for up to 8 s.

**What failed.**
- The same rules for parcels of any size: two runs of two broke down as before.
- One piece of a snapshot at a time, while there is a queue: one run of two broke down. It would also make repairs crawl over a way that has become longer.

**Why no pacing can pass the test.** One of its objects takes 1.0 s on its links, and two voters are behind one link. The successor is among the shelves whose writes may wait for 1 s, and none of its later entries commits before that one.
So an object would have to cross in pieces, in several entries. That is a change to parcels and to the log, and is not built.

**Tests.** `TestRetiringLargeObjectsHoldsUpNoWriteOnVeryNarrowLinks` is expected to fail. It shows the waits, and not the lasting breakdown.
`TestASilentTakerIsNotFloodedWithCopiesOfALargeParcel` and `TestBulkWaitsForAParcelThatIsSentAgain` show what is mended.
