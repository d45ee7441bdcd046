# Bug 289: two sides that have removed each other both run on after the cut ends

State: open

Found by: an attempt to break the fix of [bug 272](bug-272-advice-to-a-cut-off-minority.md)

**How it showed.** On real proxies. Two of five were cut off. The three removed or replaced them, and the two ran `recover-atlas --assume-stopped` with the three. After the cut, or once the three were switched on again, both sides ran on. After `fletch recover` at the two, a read there missed a write that the three had confirmed.

**Cause.** A proxy learns of its removal by dialing one that it takes for a member. Nobody dials a removed proxy for a link, or believes one.

**Why it stays open.** One side would have to exit on the word of proxies that it has removed. A thief with their disks can run the real program and the same commands, and so say all that they can. Any such rule lets her stop the only cluster, and removal is the defence against a stolen disk. The rules that were weighed:
- *Dial the removed, and obey as now.* Both sides may exit.
- *The higher generation wins.* Two removed disks and `recover-atlas --data` stop a healthy cluster.
- *The lower generation wins, or the side with most of the old voters.* The disks whose loss called for the recovery stop the recovered cluster.
- *The claim is signed by the authority, or carries a token.* Keepers' disks have the key, and `--data` makes tokens.

A cure needs a witness outside the proxies. For now that is the operator.

**What was done.** Once its atlas has been recovered, each proxy visits one removed proxy every 5 s. If that has its old key and has removed the visitor too, both log an error that says `SECOND CLUSTER`, at most once a minute. Neither obeys the other. `fletch status` does not show the finding, but points to the log before it offers `fletch recover`. Its advice on the atlas, the command's help and the documents now demand that those named never run on their disks again, and say what to do if they have.

**Test.** `TestOneOfTwoSidesThatRemovedEachOtherExits` is expected to fail. `TestARemovedKeyRaisesAnAlarmAndStopsNobody` holds the alarm, and what no cure may give up.

**Cost.** After a recovery of the atlas, one attempt to connect every 5 s from each proxy, for good, to the addresses of removed proxies. Protocol: a dialer's hello may say "removed".
