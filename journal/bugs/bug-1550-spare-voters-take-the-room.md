# Bug 1550: after a region is lost, spare voters take the room that writes need

State: fixed

Found by: a test of the fix of [bug 33](bug-33-restart-after-a-lost-region.md) from outside

**How it showed.** Six real proxies with `--replicas 3` and 512 MiB each lost a region while they were nearly empty. They then refused writes from 114 MB of data on. Before that fix they took 191 MB.

**Cause.** Memory was looked at only when a shelf took its two further voters. They stayed however much it grew.

**Fix.** A shelf goes back to three voters when a spare one passes 60% of its share. It takes spare ones only up to 50%, so that a size that wavers moves nothing. The same cluster now takes 190 MB.

**An option that lost.** To take them up to 60% and drop them at 65% leaves too little for recent logs, which count towards the 70% at which writes are refused, and which the controller does not see.

**Test.** `TestSpareVotersAfterARegionIsLostGiveWayToData`.

**Cost.** A shelf that has gone back to three bears no restart until a third region is there.
