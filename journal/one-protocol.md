# One protocol

**The problem.** The build ran at cluster versions 1 to 4, and chose its behaviour in about 60 places. Versions 1 and 2 were weaker protocols:
a minority could go on, frozen machines were not fenced, and commits had fewer witnesses. Bugs 1192 and 1932 lived only there. Every new rule had to work beside them.
Unit tests with an empty atlas ran at version 0 without saying so. Four of them failed once the branches were gone, since they had never met the real protocol.

Old data must still open. So the question was how a cluster at version 1 or 2 gets to 3, when this build has no code for the time in between.

| Option | |
|---|---|
| Refuse such folders, and demand 86c36ac3 first | Simplest. But a folder that has been put aside could then be read only by an old program |
| Rewrite the atlas to version 3 as the folder opens | The handshake tells peers the atlas's version, and an older program that hears of one beyond its own exits. So one proxy that was upgraded by mistake would have ended all the others. Found by reading, and not built |
| Act as at version 3, and link with any peer that can read it | 86c36ac3 can, even at version 1. But it would keep to the weaker rules meanwhile, for as long as the operator took, and nothing has been proved of that mixture |
| Act as at version 3, leave the atlas to its leader, and stay apart from those who do not | Chosen |

**The choice.** `Cluster.Lifted` is the version at which this build runs on some data.

- The folder's record gets that version as it opens, before any entry is written. 1261a67a and 4fe11fcb then refuse it. 86c36ac3 does not, which leaves a way on. `fletch salvage` marks nothing.
- Until the atlas has version 3, the handshake still tells the old one, so no old proxy exits. The new proxy does, as soon as it dials one that keeps to the old version, and names both remedies.
- The first atlas that a new leader proposes has version 3. From then on the usual rules hold.

**A cluster that runs 86c36ac3, but was never raised,** looks ready for a rolling upgrade, and is not. The first new proxy exits, and the others serve on.
The operator starts 86c36ac3 on it again, raises the version, and begins anew.

**The price.** A proxy that was upgraded by mistake cannot go back to 1261a67a or 4fe11fcb, but only to 86c36ac3. Asking the peers before the folder is marked would spare that, but needs links before there is a core.

**What it gains.** About 340 lines of the core, and 20 tests of the weaker modes. The gate loses two rolling upgrades of five minutes each.
`make upgrade-older` takes two minutes on two busy cores, and plays both ways up from the real programs of both releases.

**What was lost.** Some stories ran at version 1 because later guards hide their rule. At version 3 they still pass, but nine of 31 breakages that we tried then survived,
since witnesses or the gate covered for the broken rule. Each is caught again: five by tests of one group or one function, where nothing else guards, two by stories that now
look at the replica, and one by a story that loses its second witness too. The ninth became two breakages, with a story and a test of the witness.
