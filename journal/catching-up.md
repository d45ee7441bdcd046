# A lane that has fallen behind

## The problem
A taker takes a lane's parcels in order, and drops the express ones that follow a gap. Its giver sent 512 again at most once in each timeout of 0.4 s, and meanwhile gave new ones, since the
taker was answering. Any lane with over about 1,200 parcels a second therefore fell behind for good after half a second's fault. `TestABusyLaneCatchesUpAfterAFault` shows it with 4,000.

## Options
- **Let the taker keep all early parcels.** That mends a single loss, but not a cut link or a new leader, after which the giver has to send everything anyhow. It also costs the taker memory for each giver.
- **Send the next 512 when the last are confirmed.** That cures the story. But it is still a fixed rate, 512 in a round trip and a commit, which between continents is about 2,000 a second.
- **Stop giving while the lane is behind.** The backlog would be bounded, but the operations would wait elsewhere.
- **A window that grows by each confirmed parcel,** as in TCP's slow start. It doubles with each round trip, so it overtakes any rate that the taker can bear.

We built the last (`giver.catchUp`). Of the others, only the second was tried. The window is also bounded at 8 MiB, because a link drops what is beyond 16 MiB, and 512 parcels may have a mebibyte each.
A report of a gap starts it only if all earlier copies have been confirmed. Otherwise those count as on their way until the taker has confirmed nothing for a whole timeout.

## What it gives
In the story, the slowest checkout of each second is under 70 ms again from the second after the fault, or the one after that if the taker was killed. Without a fault it is under 50 ms.

## What it costs
If a copy is lost as well, the lane waits for the timeout and then for the answer to a probe, which is one round trip longer than before.
