# Upgrades

## The problem
The wire was at format 26 and the disk at 8, and a proxy refused any other number. So every change of format needed a new cluster. The audit met this by
accident: its upgrade from one commit to another ended with no verdict, because the proxies rightly refused each other.

Three things make it harder here than in etcd. Hot types are encoded by position, so they could not gain a field. There are 400 groups and not one, and
parcels carry objects between them. And a receipt holds a digest of its request's *encoding*, so if that encoding changes, a retry across the upgrade is told that its ID was reused.

## How a format grows
| Option | Verdict |
|---|---|
| Encode by name everywhere, or use protobuf, and skip unknown fields | Not built. An old replica that skips a field differs from its leader without a sign: [that was a bug once](bugs/early-bugs.md#a-replica-skipped-a-change-that-it-did-not-know). So a cluster version would be needed all the same |
| Agree on a version for each link, and encode for it | Not built. Entries, snapshots and relayed frames are encoded once and read by many, some of them later. Every encoder would need a version passed to it |
| msgp's `vartuple` | It reads a shorter tuple, but always writes the long one, and skips what it does not know. So there is no way back, and fingerprints change |
| Leave a new field out while it is empty, and keep it empty until the version rises | Chosen |

With that, encoders know nothing of versions. The new build writes the old bytes exactly, so the way back needs no conversion, and neither does the way forward. An old build
that does meet a longer tuple fails, and does not guess. The price is that formats only grow, and that whoever adds a field must remember one `if`.

msgp cannot shorten a tuple. [tools/encoders](../tools/encoders/main.go) wraps it: a struct that has grown gets a twin type for each of its shapes, and picks one by a comparison. A struct that has not
grown gets the code that it had, so today this costs nothing: no generated file changed.

## How the version rises
The first plan was etcd's: each proxy reports what it supports, and the controller raises the version once all do. It has two faults.

**It closes the way back as soon as the last proxy is upgraded,** which is before anyone has seen the new release at a peak. So an operator raises it.

**A report is about the past.** A proxy can report the new build, and be put back on the old one, before the controller acts. That proxy then gets entries that it cannot read before it gets the atlas that says why,
and fields in types that are encoded by name it would skip. So there are two steps, like CockroachDB's fence versions. The first only changes a number in the atlas, with which an old build will not start, link or join.
The second waits until every proxy has that atlas on its disk. The report that says so already existed, for deploys. An old build never makes it, since it does not take that atlas.

**A proxy that is down holds the version down.** We could have gone on without proxies that are absent, since one with an old build would be refused when it came back. But it may be the third voter
that a stranded shelf is waiting for, and "every proxy" is a rule that needs no second reading. `fletch remove` is the way round it.

**An old copy of a disk has the old number on it,** so an old build starts there. That is why each end of a link also says what its build reads and what its atlas requires, and why links are
cut at the first step. This assumes, like [all else](../docs/guarantees.md#old-disks), that old disks come one at a time: a second proxy on an old disk could relay frames to the first, until it has the atlas.

## Two real builds
This and the next section tell of the time before the first release. [freezing-formats](freezing-formats.md) has what came after.

| Option | Verdict |
|---|---|
| The last release, by its tag | There is none yet, and a clone has no tags. `make upgrade FROM=PROGRAM` takes its program once there is |
| A commit, by its hash | It needs the history, and fails as soon as someone changes a format before the first release. It also keeps testing the same old change |
| A build tag or a variable that switches a field on | The old build would contain the new decoder, which is the very thing that an old build lacks. And the product would carry code that is only for a test |
| A copy of the source, changed by the recipe and built anew | Chosen |

The old build is exactly what we ship. The new one has seven more fields (in objects, receipts, writes, Raft's messages and the atlas), a new kind of change and a new message, all through `make generate`.
A control shows that the formats really differ: the old code with nothing but the new number can decode neither the upgraded cluster's disk nor its atlas on the wire.

**It proves** that this tree can be upgraded *from*, which is what cannot be mended after a release. It also proves that the recipe works, and that the simulator notices each of four forgotten checks.

**It does not prove** that any particular later change is safe. That is the work of the golden files, of the simulator's check, and of `make upgrade FROM=`. Nothing notices a new constant, frame or builtin that is used too early, or
a message that keeps its bytes and changes its meaning. Both builds have the same Go, Pebble and Raft. It is nine proxies on one machine, not 400.

**It found a bug in its first run.** Objects in memory had just been packed, and were read by hand-written code that stopped at a tuple of another length. Every proxy would have crashed a moment after the way back had closed.

## Golden files
A test fills every field of each sent or stored type by reflection, and writes down the bytes, the fields and the constants. So a new message or field is pinned without anyone adding a sample.
Files that differ each time that they are made, such as a data folder and a backup, are kept as they were made, and must still be read.

Equal bytes do not make replicas equal, if one build applies a change in another way. So logs recorded in the simulator are kept too, with a digest of the snapshots that they lead through. They have 23 of the 25
kinds of change. The two that only a recovery makes are missing.

## Results
`make upgrade` runs 3 regions of 3 proxies with the world's delays and fsync, here on one machine that other work shared. Clients that retry send about 1,000 operations a second, half of them payments between accounts of any
regions. Meanwhile proxies start 44 times: the upgrade, the way back, the upgrade again, and restarts after the rise. Two are killed, and three come back with an empty disk.

| Run | Operations checked | Failed or unknown | Longest wait |
|---|---|---|---|
| the first | | the crash above | |
| with that mended | 178,954 | 0 | 0.88 s |
| on a later commit | 180,942 | 0 | 0.90 s |
| by `FROM=`, to the changed copy | 174,522 | 0 | 0.86 s |

`fletch-lab sim --seed 100001 --seeds 2000 --upgrade` passed. Its operator restarts proxies with either build amid all other faults, and keeps trying to raise the version. That succeeded during the faults in 1,160 seeds,
and an old build had to give up 4,100 times. The changed copy passed 1,000 seeds, of which about 300 began at the old version.
