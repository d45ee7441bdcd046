# Bug 320: the hint for a folder of another layout offered a join that is refused

State: fixed

Found by: a reading of the operator's advice

**How it showed.** A new build on an old data folder advised to move that away and join. The other proxies, of the old build, refuse that join.

**Cause.** The hint was the one for a damaged folder.

**Fix.** It says to back up and restore into a new cluster, and to join only if the cluster already runs this build.

**Test.** `TestAFolderOfAnotherLayoutIsNotSentToJoinItsOldCluster`.

**Cost.** None.
