# Bug 1463: a late rejection passes for an old disk, and forces an election

State: fixed

Found by: a test of the core from outside

**How it showed.** Real proxies logged "a replica came back with an old disk" 16 times in three runs that had no old disk. Each time the leader began a new term.

**Cause.** A rejection shows lost entries only if it was sent after their acknowledgement. The leader checked that by its stamp, but not for a replica that had just restarted.
A test shows that an overtaken rejection has this effect. We have not shown that it explains all 16.

**Fix.** The stamp is checked for every replica.

**Test.** `TestALateRejectionOfARestartedReplicaForcesNoElection`.

**Cost.** A disk that is really old may be noticed one heartbeat later.
