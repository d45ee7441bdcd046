# Wrong clocks: remembering which IDs are too old

## The problem
When a receipt expires, its object must never run that ID again. It remembered one number, the newest ID time that it had dropped, and answered
"too old" up to there. With clocks a day ahead for seven minutes, that number was tomorrow. After the repair the object was unwritable for a day. So
were unused names, because a deleted object hands its number to its bucket.

The median of the replicas' clocks does not help when most are wrong, which is what a bad time source does.

## Options
All but the last were weighed on paper.
- *Lower the mark when clocks go back.* Tomorrow, a retry of one of those IDs would run twice.
- *Let expiry advance no faster than monotonic time.* Nothing is dropped too early. But a cluster that was off for a week looks just like one whose
  clocks jumped a week, and it would keep every receipt until it had caught up.
- *Keep spans of dropped times, and close the least promising gap.* This needs no trusted clock. But an object that was idle for a week has a wider gap than
  the fault makes, and every cart would carry spans for good.
- *Chosen: one mark, which never passes a time that is known to have come, and spans for anything later.* With right clocks there are no spans. If the
  known time lags, as after that week, the only price is up to four spans for each object.

The known time is in the atlas. Its leader moves it toward the wall clocks, by at most 1.25 times the monotonic time that has passed. A proxy adds the
time since it got that version. We first meant to keep it in each process, but a proxy that restarts during the fault would believe the wrong clocks, and
a bad time source often strikes at boot. Keeping it in each shelf fails for a shelf founded during the fault. The atlas now gets a new version every 30 s
for this alone (at first every two minutes: see [bug 69](bugs/bug-69-retry-after-a-recovery.md)).

The same one-number shortcut was in three more places: a bucket's memory of deleted names, an archive's expiry, and an object's note of where its old
receipts are. All four now use `object.Dates`.

## What is left
No design with bounded memory can both forget an ID and tell it from a fresh one of the same date. So when the wrong dates truly come, an object answers
410 for the span whose receipts it dropped during the fault: two minutes, in the example. Receipts that had not expired by the repair are simply kept until then.
Clocks that were wrong when the cluster was founded are believed.

## A minority of wrong clocks, while others are silent
A shelf's time was the median of the clocks that its leader had heard in the last second. With two of five wrong and a third restarting, the wrong ones decided. A directed
story had a call run 57 s early, and another a day late. The simulator had excused every fault of more than one clock, and did not look at the time from which a delay was counted.

If *k* of *n* voters are heard, and most of the *n* are right, the true time is between the two clocks that have a majority of *n* at or beyond them. With all heard, both are the median.
The question is what to do while they are far apart. Only the last option was built.

| Option | Why not |
|---|---|
| Date by the later bound, and run by the earlier | Never early, but a day late if the wrong clocks are a day fast |
| Know no time until the bounds meet | One wrong clock would stop every procedure with a `ctx` for as long as a region is lost |
| Remember each silent voter's last reading | It would do for the stories that found the bug. But a new leader has no readings, and the old leader is the likeliest voter to be silent |
| Choose by the atlas's known time | That lags by up to two minutes after a restart, and by weeks after a long outage |
| Take the clock nearest to the last known time | It would follow a single clock that drifts away slowly, and a follower that had been paused could choose a slow one |
| **Take the median of those within 2 s of the last known time, which leaders tell their followers. If there is none, know no time** | Chosen |

The 2 s are those after which a leader without answers steps down, so no reading is older. A write needs only the later bound, so clocks cannot stop those that use no `ctx`.

At first the last known time was whatever the shelf had last answered. So it followed wrong clocks that crept away, as the option before it would have: by 9.8 s in a story of 5 s.
Now it moves only when it falls outside the two bounds, and only as far as the nearer one. The true time is between them, so that never takes it further off. The price is that
it runs on the monotonic clock for as long as the bounds are apart. If that drifts 2 s from the right clocks, which takes 11 hours at 50 parts in a million, the shelf may know no time.

Each proxy had a second estimate, for IDs, tokens and certificates: the median of the regions that it had heard in the last 2 s. It had the same flaw, and was an hour off
with one region of three slow and another cut off. It is now the median of the times of the proxy's groups, which needs no table of peers or regions. A backup's markers
go by each leader's own clock, as before: a median lags by more than the 10 ms that they need.

The simulator now has the fault `wrong-minority`, and checks every `ctx.now` of its jobs against the true time.
