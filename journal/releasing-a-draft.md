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
