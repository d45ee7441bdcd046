# Releasing a build that takes its format for a draft

**The problem.** 4fe11fcb was released with `Released` still at 1. So it marks its folders with the name of its draft of version 2, and refuses any peer or newcomer that reads version 2 and gives another name.
The recipe for a release only sets `Released`. A build made by it would have refused every folder of 4fe11fcb, and been refused by every such proxy. Reading `format.DraftAt` and `format.CheckPeer` showed that.

| Option | |
|---|---|
| Accept the mark, and stop writing it | The upgrade works, but the way back does not: 4fe11fcb refuses a folder without it |
| Go on giving that name | Chosen. It is one constant, `format.SecondRelease`, in the handshake, the join and the folder's record at version 2 |

A join has one field for the draft, and 4fe11fcb must find its own there, so the newest draft got a second field.

**What is kept.** The golden folder, backup and logs of version 2, and a real cluster's folders, feed and backup, which that program wrote. No feed keeps changes for over 366 days, so from then on its test accepts a gap in their place.
Each kind of change needs a log in the folder of the version that added it: version 2 no longer makes an `Ahead`. The gate upgrades from both releases, and the simulator's upgrades start from each in turn.

## The fourth release is no draft
86c36ac3 went out [the same way](freezing-formats.md#the-third-release), and 0.4.0 was about to. A new cluster starts at `Newest`, so by default a user's runs at version 4, with guests.
With `Released = 3` each of her folders would have ended in `draft 4d32e7bb69f81e3d`. The first fix that touched a format would have renamed the draft, and that build would have refused them all.

| Option | |
|---|---|
| Release the draft, and keep its name later as `FourthRelease` | It has worked twice, but only if somebody does it before the next change of format. Nothing would fail if nobody did |
| Start new clusters at version 3 | Their folders are safe, but they have no guests |
| Set `Released = 4` before the release | Chosen. A folder says only `cluster version 4, requires 4`, and any change to the golden files of 4 fails a test |

The price is that a fix which needs a new field or message must begin version 5. And folders that builds before the freeze have written at version 4 are refused. None of those was released.

This is the first build since 1261a67a without a draft, and the tests of drafts had never run in one. One failed, since it wanted a newcomer of another draft refused, which a release leaves to the newcomer.
One skipped itself, and a third no longer noticed its breakage. Each now says what a release must do. Two breakages make the build a draft again, since a release has no such check to break.

With the version frozen, the rolling upgrade from 86c36ac3 and back checked 110,288 operations, of which none failed. Both ways from the older releases passed, and so did the upgrade to a made-up version 5.

**What is kept.** `make keep` used to build a released commit, so a release's real data could be kept only after it had gone out. It now takes the tree's own program. `kept/0.4.0` is from that of 23c43b2b.
Our first test of it waited in vain for the cluster to serve. These folders can tell that they have been unpacked, and so wait for `fletch confirm-disk`, as the manual says. The test now runs that.
