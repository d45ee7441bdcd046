# Bug 1440: a follower refused its own table after a step back

State: fixed

Found by: a test of the upgrade from outside

**How it showed.** A follower was upgraded, went back to 4fe11fcb, and was upgraded again. It then said for good that its table had rows that no follower had put there.

**Cause.** The fix of bug 1004 counts the rows, and that release's follower adds rows without counting them.

**Fix.** The count names the cursor at which it holds. If the cursor has moved without it, the table is taken as it is, as at the first upgrade.

**Test.** `TestATableOutlastsAStepBackToTheSecondRelease`.

**Cost.** One more column. Rows that go while the older follower runs are not missed.
