# Bug 2166: one stuck follower shuts out all backups

State: fixed

Found by: holding a follower's tables as `pg_dump` does, on real processes

**How it showed.** A follower needed a snapshot, and its role had a `lock_timeout`. Eight of eight backups in two minutes were refused.

**Cause.** Each try abandoned a snapshot and began another, so it kept both places.

**Fix.** A follower keeps its first step until the table has taken it. And if snapshots have both places, one backup may come on top, which also covers a follower that is restarted again and again.
Giving snapshots only one place lost: two followers could then no longer load together, and one that was killed would stop the next for a minute.

**Test.** `TestAFollowerThatIsStuckTakesOneSnapshot`, `TestSnapshotsLeaveAPlaceForABackup`.

**Cost.** A replica may keep three parts, within the same bound on memory.
