# Bug 249: `fletch dev` never resumed if it was stopped in its first second

State: fixed

Found by: a tester of the fix of bug 136

**How it showed.** After a Ctrl-C before the atlas had three voters, the same command waited for three minutes, and failed. With `--regions 2`, a resumed cluster refused all commands.

**Cause.** Since [bug 136](bug-136-first-disk-founds-a-second-cluster.md), a first proxy waits for `confirm-disk`. `fletch dev` gave that only at its first start.

**Fix.** Its plan says whether the cluster has formed, and each start confirms the disk until then. Afterwards none does, since that folder may be an old copy.

**Test.** `TestADevClusterThatIsStoppedWhileItIsFoundedResumes`.

**Cost.** `plan.json` has a new field.
