# Ways back that lose nothing

## The problem
With three regions, losing one leaves most groups with three voters of five. If one of those restarts, it is [unsure](rejoining.md) of its disk, and three
are too few to outvote it. The documents said that an operator could then recover the shelves. But the atlas is such a group too, and `recover` needs it. Six
of nine proxies were up on their own disks, and a third of the objects were out of reach for ever.

## Options
- *Let a graceful stop mark the disk as current.* A copy of the disk has the mark too.
- *Let the others witness the stop.* They would have to remember, in a quorum, that the proxy has not run since. It would not help after a crash.
- *Shrink groups to three voters when a region is removed.* Two of them would share a region, which breaks P1.
- *Chosen: an operator's word for one disk* (`confirm-disk`). It needs no atlas and no consensus: the replicas simply stop being unsure, and Raft does the rest.

That does not help if three of the atlas's voters are truly gone, though every proxy has a copy. So there is also `recover-atlas`. The atlas decides
things that must not be decided twice: IDs, which shelves have retired, which are lost. It must therefore go on from the newest version that anybody has
acted on.

- *Take the newest copy among a majority of proxies, and skip some IDs.* How many is a guess, and a proxy that returns may know more.
- *Chosen: every proxy answers, or the operator names it and it is removed.*

The new group keeps its ID. Its versions, terms and indexes begin above any that the old could reach, so all that compares them goes on working, and
old voters erase themselves when they see the new atlas. A proxy that is polling answers no other poll, which is all that two operators at once need.

### An answer has to be a promise
The first version asked once, and waited four seconds. A voter that had just said "no leader" could elect one in that time, and the old group then
acknowledged commands that the new one never heard of. A story lost a leave that way. With a join, one ID would have gone to two proxies.

- *Have a voter keep quiet for some seconds after it answers.* The asker may be paused for longer, or its result may be lost.
- *Freeze at the first question.* Then a command that is mistyped, or run only to see who is silent, destroys a working atlas.
- *Chosen: a second round, only after the first would have succeeded, in which each replica is frozen on disk before it answers.* A recovery that is
  broken off leaves frozen voters, so one frozen voter lets the next go ahead even if the rest have a leader.

## Saying so first
Only a leader knows how many voters answer, so it tells its followers in every message. `fletch safe-to-stop` asks one proxy, and works without the atlas. We
thought of letting a proxy refuse SIGTERM. A supervisor would kill it a little later, with no handover, so it logs an error and stops.
