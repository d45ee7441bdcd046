# Bug 210: joins under used names counted a voter of a shelf that had just died

State: fixed

Found by: a tester of the fixes of the core

**How it showed.** One voter of a shelf restarted while two new proxies joined under the names of two of its running voters. Both were admitted, and the shelf was stranded until `fletch confirm-disk`.

**Cause.** The guards of [bug 198](bug-198-joins-count-a-dead-voter.md) covered only the atlas's group. A shelf was judged by its last report, which still had the dead voter and the one that the first join had removed.

**Fix.** Those guards cover every group in which the running proxy votes. The join waits until each fellow voter has reported since it came, or counts as down. It is refused while one of those groups has a removed member.

**Test.** `TestJoinsCountNoVoterOfAShelfThatHasJustDied`.

**Cost.** A join under the name of a proxy that has reported in the last 3 s takes up to 1 s longer, or 3 s if a voter has just died. Among proxies that run on and share a shelf, such joins go one at a time.
