# Bug 1271: a backup that begins together with a feed's snapshot is refused

State: fixed

Found by: a test of backups and snapshots from outside

**How it showed.** 12 backups of 12 ended with "that cut is for a feed's snapshot". None did if the snapshot began a second earlier, or on 4fe11fcb.

**Cause.** Since the fix for bug 1011, a snapshot's cut gives no parts to a backup. That went by the cut's number, which all cuts of one version of the atlas share.

**Fix.** A number is refused only if no backup has it. Erasures wait for that backup, as for any other.

**Test.** `TestABackupMayShareItsCutWithASnapshot`.
