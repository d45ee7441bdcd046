# Bug 1052: after a recovery, every read from a time had a gap

State: fixed

Found by: a test of recoveries from outside

**How it showed.** `revert --since` was refused, even for a time long after the recovery.

**Cause.** The other half of [bug 1027](bug-1027-oldest-skipped-a-recovered-shelf.md): a start at a time took every loss for a later one.

**Fix.** The same horizon. The recovery's own is of no use, since after an outage it may be earlier than the shelf's last change.

**Test.** `TestARecoveryIsAGapJustForStartsBeforeIt`.

**Cost.** A time within 2 s after the recovery may still get the gap.
