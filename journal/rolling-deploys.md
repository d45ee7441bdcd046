# Rolling deploys: a shelf outlives its proxy, and the atlas travels as deltas

## The problem
`rolling-deploy.json` replaces 20 of 400 proxies every 6 s. On real machines, checkout's p99 went from 600 ms to over 30 s and stayed there.
The [timed simulator](timed-simulator.md) showed a loop:

1. Each leave retired a shelf, and all its objects went to one neighbour. The replacement got an empty shelf.
2. A retired shelf leaves in the atlas the last number that it took on each lane, about 9 kB. The atlas grew from 109 kB to 1,673 kB.
3. Every version went whole to every proxy, four times a second, and again to each proxy that seemed to lag. Hubs reached 1.2 to 1.7 cores.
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

## An invitation that was ignored
With both changes, one wave in a small run still stalled two shelves for 1.2 s. A leaver adds a learner and hands over in the same tick. The
transferee heard of that commit and of its invitation in one round, and Raft does not campaign while a committed change of members is unapplied.
The second shelf was the first one's partner, and could not finish its fence. The replica now applies the change first, and that second's p99 fell from 1,372 ms to 459.

## Pacing
The controller sends a proxy at most two replicas at a time ([pace.go](../internal/core/controller/pace.go)). The replacement of a silent voter is never held up.
No rule was needed to keep a majority: a leaver votes until its successor has caught up ([changing-voters](changing-voters.md)).

Here 40 of 100 proxies leave at once, with shelves of about 1 MB:

| | Snapshots in the worst second | Checkout p99 in the worst second, and overall | Longest checkout | Until all voters are in place |
|---|---|---|---|---|
| Unpaced | 169 MB | 578, 447 ms | 1,363 ms | 2.2 s |
| Two at a time (chosen) | 83 MB | 539, 443 ms | 1,744 ms | 4.8 s |

So shoppers gain nothing that we can measure at this size, and leaves take longer. We kept it because the burst grows with the shelves, which can be a
thousand times larger. We have not measured that.

## What was measured
`fletch-lab sim --workload workloads/rolling-deploy.json --no-check --slowdown 1.4`, at 400 proxies, one run each. These are simulated figures.

| | Checkout p99 before, during and after, in ms | Longest checkout | Elections | The atlas at the end |
|---|---|---|---|---|
| Before | 495; up to 4,100 in one second; up to 11,600, and still unstable 40 s after the last leave | | over 30 | 1,673 kB |
| Adoption and deltas | 492, 512, 509 | 2,339 ms | 0 | 86 kB |
| With the invitation, pacing, and that day's changes to placement and fitness | 298, 303, 296 | 1,763 ms | 0 | 86 kB |

We did not measure adoption and deltas apart.

In `churn.json`, under the same conditions, checkout's p99 was at most 221 ms in the seconds after leaves and joins, against about 212 otherwise. The longest
wait of the run was 1,503 ms, in the ten seconds that had a leave, two joins and a kill.

## What is left
- The atlas keeps about 120 bytes for each proxy that has ever left, and the lane numbers of each shelf that has retired. They are not in deltas.
- Every leave that is asked for begins at once. Only the moves of replicas wait their turn.
- A proxy that joins before its predecessor leaves gets an empty shelf, and does not adopt.
