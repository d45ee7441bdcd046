# Bug 289: two sides that have removed each other both run on after the cut ends

State: fixed

Found by: an attempt to break the fix of [bug 272](bug-272-advice-to-a-cut-off-minority.md)

**How it showed.** On real proxies. Two of five were cut off. The three removed or replaced them, and the two ran `recover-atlas --assume-stopped` with the three. After the cut, or once the three were switched on again, both sides ran on. After `fletch recover` at the two, a read there missed a write that the three had confirmed.

**Cause.** A proxy learns of its removal by dialing one that it takes for a member. Nobody dials a removed proxy for a link, or believes one.

**Fix.** The split is prevented: [only most of the roll goes on](../one-cluster.md). The rest of this page is from before that. It shows why a split cannot be mended afterwards.

**Why it first stayed open.** One side would have to exit on the word of proxies that it has removed. A thief with their disks can run the real program and the same commands, and so say all that they can. Any such rule lets her stop the only cluster, and removal is the defence against a stolen disk. The rules that were weighed:
- *Dial the removed, and obey as now.* Both sides may exit.
- *The higher generation wins.* Two removed disks and `recover-atlas --data` stop a healthy cluster.
- *The lower generation wins, or the side with most of the old voters.* The disks whose loss called for the recovery stop the recovered cluster.
- *The claim is signed by the authority, or carries a token.* Keepers' disks have the key, and `--data` makes tokens.

A cure needs a witness outside the proxies. For now that is the operator.

**What was tried.** Two rules were built, and run against both tests.

| Rule | `TestOneOfTwoSidesThatRemovedEachOtherExits` | `TestARemovedKeyRaisesAnAlarmAndStopsNobody` |
|---|---|---|
| A proxy exits on the word of a removed one of a higher generation | passes | fails |
| Only a recovered cluster gives way, and only to a removed proxy that it finds at its old address | fails: the recovered side exits | fails |

**Why no rule ends the wrong answers.**
1. While the cut lasts, each side sees what it would see if the other were dead, as its operator has said. So it must serve, and let shelves be recovered.
2. Once both have confirmed a change that the other lacks, whichever serves on gives wrong answers. To pick a winner is not enough: both would have to stop.
3. One of the two may be an ordinary cluster that has removed some proxies. All that it hears comes from their disks, so it hears the same from a thief. If it stops, she can stop any cluster that has lost a disk.

What can be prevented is a recovery after the sides have met.

**What was done.** Once its atlas has been recovered, each proxy visits one removed proxy every 5 s. If that has its old key and has removed the visitor too, both log an error that says `SECOND CLUSTER`, at most once a minute. Neither obeys the other.
For a minute after each such meeting, at both proxies:
- `fletch recover` is refused without `--assume-stopped`. That ends the case in which the bug first showed. A thief can cause the refusal, but the operator can override it.
- `fletch status` exits with 1, shows the outage `second_cluster` first, and offers no recovery of shelves that have no quorum.

The advice on the atlas, the command's help and the documents demand that those named never run on their disks again, and say what to do if they have.

**What remains.** A shelf that is recovered during the cut, with `--assume-stopped`, or at a proxy that has not met the other side in the last minute. A proxy of the recovered side takes 5 s for each removed proxy until it first meets one that runs, and longer for those that are silent.
Also, neither side hears of the other's revocations and deploys.

**Test.** `TestOnlyTheSideWithMostOfTheRollGoesOn`, and on real proxies `TestAMinorityGoesOnOnlyAsANewCluster`, which plays the first case. `TestARemovedKeyRaisesAnAlarmAndStopsNobody` holds the alarm.
Also `TestASecondClusterIsShownAndBarsARecoveryUnlessOverridden` and `TestBothSidesOfASplitKnowOfTheOtherForAWhile`.

**Cost.** After a recovery of the atlas, one attempt to connect every 5 s from each proxy, for good, to the addresses of removed proxies, and two while the alarm lasts. Protocol: a dialer's hello may say "removed". The status has one more cause.
A thief with a removed proxy's key can make `fletch status` fail, and make a recovery need `--assume-stopped`, which waives its fence.
