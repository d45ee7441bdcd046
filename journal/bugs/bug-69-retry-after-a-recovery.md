# Bug 69: after `fletch recover`, a retry ran again if the lost shelf's clocks were ahead

State: fixed

Found by: the review at 52a7f88

**How it showed.** While all clocks were two minutes ahead, a call added 1 to two counters. One counter moved to another shelf. The other had the receipt, and was lost with its shelf. After the clocks were repaired and the shelf recovered, a retry added 1 to the surviving counter again.

**Cause.** A recovery shut out the IDs up to a minute after its successor's time, and knew of no other clock.

**Two fixes that were not enough.** First a shelf logged the dates that were far ahead, and sent them along in parcels. Then such an ID had to wait until its date was saved where a recovery would look: in the atlas, by all
voters, or by a shelf that granted a permit. That took 82 lines, a field in seven messages and records, and made the first write after a pause wait for 50 ms to 1.2 s whenever the atlas's known time lagged.
It still failed when every place with the date was lost, and it made recoveries wait out the clocks' error ([313](bug-313-a-recovery-waits-for-clocks-that-were-ahead.md), [345](bug-345-a-retirement-waits-for-a-recovery.md)).
We wrote that no fix was possible. That is true only of IDs that carry nothing but a date.

**Fix.** An ID carries the cluster's epoch, which rises with each recovery. No shelf runs an ID of an epoch that it has not reached, and nothing revived runs one of an earlier epoch. `object/epoch.go` has the argument, and
[epochs.md](../epochs.md) the options. The saved dates and their waits are gone.

**Tests.** `test/story/recovery_epoch_test.go`. The case that was expected to fail, in which all voters are lost and nobody has heard of the date, passed before its test was touched. `test/operators/id_runs_twice.py`.

**Cost.** An ID without an epoch gets 410 on recovered keys for good.
