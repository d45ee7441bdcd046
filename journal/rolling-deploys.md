# Rolling deploys: a shelf outlives its proxy, and the atlas travels as deltas

## The problem
`rolling-deploy.json` replaces 20 of 400 proxies every 6 s. On real machines, checkout's p99 went from 600 ms to over 30 s and stayed there.
The [timed simulator](timed-simulator.md) showed a loop:

1. Each leave retired a shelf, and all its objects went to one neighbour. The replacement got an empty shelf.
2. A retired shelf leaves in the atlas the last number that it took on each lane, about 9 kB. The atlas grew from 109 kB to 1,673 kB.
3. Every version went whole to every proxy, four times a second, and again to each proxy that seemed to lag. Hubs spent most of their time on that.
4. Slow hubs missed heartbeats and reports. That caused elections and changes of voters, and so more versions.

We had suspected the moving of objects. It was not the cause: a wave moved 100,000 objects in a second, and the first waves raised the p99 by only 40 ms.
What hurt was what retiring left behind: a large atlas, and a few shelves with the objects of many.

## A shelf waits for a new proxy
Arrows name shelves and not proxies, so a shelf can change its home without moving anything. That already happened when a proxy came back
with an empty disk under its old name. Now any proxy that joins a region adopts a shelf there whose home has left or is absent. Until then another
voter leads it. If nobody has come after `--retire-after`, it retires as before.

| Option | |
|---|---|
| Retire as before, with smaller lane numbers | The atlas would still grow with every deploy, and objects would still pile up. Not built |
| Keep the leaver until its replacement has joined | Deadlocks with every tool that stops one proxy before it starts the next. Not built |
| Adopt from a proxy that is merely down (3 s) | A restart takes about that long, and would lose its shelf. Not built |
| Let the shelf wait (chosen) | A neighbour leads two shelves for some seconds, or for a minute if nobody comes |

An operator who is shrinking the cluster knows that nobody will come, and can say so: `fletch leave --retire`. A drain implies it.

We did not spread a retiring shelf's objects over its region. Custody cannot tell which objects are used together, so it would split
every event. Shelves that retire at the same time do now choose different successors.

## Deltas
Each proxy and shelf in the atlas carries the version in which it last changed, and so does each of the other lists. The changes since version V are
the records with a later stamp, and they fit any atlas from V on.

| Option | |
|---|---|
| Encode each version once, and send it whole | Saves the hub's encoding, but not the bytes or anybody's decoding. Not built |
| A chain of differences between consecutive versions | Every proxy must keep a history, and one that lags by more needs the whole. Not built |
| A stamp on each record (chosen) | No history. Any proxy can bring any other up to date with one message |

The controller finds the changed records by comparing each with the last version's, so no planning step has to remember to stamp.
The whole atlas still goes to a proxy that joins, and across a recovery of the atlas, where two histories may have the same stamps.
The simulator checks that all copies of a version are the same. A proxy that helps a laggard pauses in proportion to what it sent:
half a second for a whole atlas.

Raft entries and the copy on each disk are still whole atlases. Records are now encoded by position, which shrinks those.
