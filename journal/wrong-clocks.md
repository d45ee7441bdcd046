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
a bad time source often strikes at boot. Keeping it in each shelf fails for a shelf founded during the fault. The atlas now gets a new version every two
minutes for this alone.

The same one-number shortcut was in three more places: a bucket's memory of deleted names, an archive's expiry, and an object's note of where its old
receipts are. All four now use `object.Dates`.

## What is left
No design with bounded memory can both forget an ID and tell it from a fresh one of the same date. So when the wrong dates truly come, an object answers
410 for the span whose receipts it dropped during the fault: two minutes, in the example. Receipts that had not expired by the repair are simply kept until then.
Clocks that were wrong when the cluster was founded are believed.
