# Bug 1264: a restore of large objects flooded narrow links between proxies

State: fixed

Found by: a test of the mended recoveries and restores, on real processes

**How it showed.** Six proxies had links of 5 Mbit/s, on a busy machine. A restore of 300 objects of 60 KB had not ended after 180 s and over 500 MB, in both of two runs, and shelves changed leaders up to 20 times.
At 50 Mbit/s it takes 5 s and 112 MB. The cluster stays closed meanwhile.

| | Cause | Fix | Test |
|---|---|---|---|
| 1 | A piece was sent again after 0.8 s, however large | It gets a second more for each 64 KiB | `TestARestoreSendsNoPieceAgainThatIsStillOnItsWay` |
| 2 | Each shelf's window let one object go, and all share the same links | Shelves take turns at pieces that exceed their windows | `TestShelvesTakeTurnsAtObjectsThatAreLargerThanTheirWindows` |
| 3 | The fastest quorum set the pace | A shelf answers once its live followers have the piece, as for other bulk | `TestARestoreGoesAtThePaceOfTheSlowestFollower` |
| 4 | After a rejected append, Raft sent its probe again for each answer to an earlier heartbeat: one object over 30 times | A large probe is repeated only once a later stamp is echoed, or after 3 s | `TestALargeProbeIsRepeatedOnlyOnceALaterHeartbeatIsAnswered` |

On real processes at 5 Mbit/s:

| Fixes | Seconds | MB | New terms |
|---|---|---|---|
| none | 85, 173 | 306, 529 | 25, 12 |
| 1 and 2 | 144 | 316 | 4 |
| 1, 2 and 3 | failed after 67 | 174 | 7 |
| 1, 2 and 4 | 51, 98 | 217, 362 | 11, 36 |
| all | 48, 54, 60, 91 | 140, 141, 167, 193 | 6, 9, 6, 5 |

**What is left.** Shelves still change leaders a few times on such links. That is [bug 1914](bug-1914-a-restore-changes-leaders.md).

**Cost.** A lost piece waits up to 4 s longer, and a slow follower slows a restore. At 50 Mbit/s it still takes 5 s and 112 MB.
