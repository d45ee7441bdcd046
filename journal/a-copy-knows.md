# A copy knows that it is one

**The problem.** [Witnesses](witnesses.md) stop restored voters only if some proxy that knew of a write has not gone back. The likeliest restore is of all proxies from last night's copies, and it leaves none.
Six real proxies that were all restored served the old value under a clean status ([bug 1461](bugs/bug-1461-no-witness-is-left.md)). An upgraded cluster had fewer witnesses still ([bug 1192](bugs/bug-1192-no-witnesses-at-version-1.md)).

**The wrong guess.** We had proved that this looks just like a power cut. The proof said "every disk is the same in both". That is true of a disk's blocks, but not of copied files.
A tool can copy bytes, but not an inode, a birth time or a time of change.

**The design.** [A note](../internal/shell/provenance/provenance.go) in the folder has those of `store/synced`, and is checked before the store opens. The verdict is saved, and lasts until every replica has caught up on disk.
[While most voters run on copies, their answers do not count.](../internal/core/replica/copies.go) The verdict travels in the incarnation's number, so it needs no new format and works at every cluster version.

The note also names the boot and the mount, since a disk's snapshot needs a new one. Below version 4, where witnesses do not cover moves, a new mount counts as a copy.

## What it gains
These are random restores of 3 to 8 of eight simulated proxies, amid moves. The first design was measured, together with the marks in logs.

| Build, and kind of copy | Runs | Two copies, or none | Silent losses |
|---|---|---|---|
| 86c36ac3 | 600 | 11 | 112 |
| Copied files | 200 | 0 | 0 |
| Whole disks | 1,200 | 0 | 172, of which 147 with all eight restored |
| 86c36ac3, version 2 | 100 | 3 | 19 |
| Whole disks, version 2 | 100 | 0 | 0 |

The second and the last row are this rule's own gain. Eleven ways of restoring with `cp`, `tar` and `rsync` are recognised, also in place. Renaming the folder, or copying from it, changes nothing.

## What it costs
Nothing for an operation. A wrong verdict costs a wait, and only if most voters of a group get one together:

- A `chown -R`, a `chmod -R` or a new SELinux label of a stopped proxy's files looks like `cp -a` in place. So does Kubernetes's `fsGroup`, unless `fsGroupChangePolicy` is `OnRootMismatch`, as in our manifests.
- Until `raise-version`, a power cut needs `confirm-disk`. A container or a sandboxed unit of systemd has a new mount at each start, so there a restart of most voters at once does too.
- The first start after an upgrade finds no note, and so takes no mount for new. A step back leaves the note alone. After the next step forward it is at worst too doubtful.

## Options that lost
| Option | Why |
|---|---|
| A holder that has run throughout goes on with followers on copies | The first design allowed that. But the others may have elected a successor, written, and forgotten both: `TestAPausedHolderDoesNotGoOnWithFollowersOnCopiedFiles` then reads the old value. The holder cannot tell, so it waits too |
| A new mount never counts | Bug 1192 and half of bug 2000 would stay open for whole disks until the version is raised |
| A new mount always counts | Every power cut would need an operator, for good |
| The version rises by itself | The bugs stay until then, and it closes the way back unasked |
| Clients carry marks | Others read old values until that client calls, and a false mark could stop a shelf |
| Forget the verdict once all replicas are sure | A replica is sure when it has applied an entry, which may not be on its disk yet |
| A recovered atlas is exempt until its first entry | On real proxies that entry committed before the voters were sure, and the new leader stopped again. The simulator's delays had hidden it. The processes that elected that leader are now exempt |
