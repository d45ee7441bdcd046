# One cluster: only most of the roll goes on

## The problem
[Bug 289](bugs/bug-289-two-clusters-outlast-the-cut.md): the operators of both sides of a cut gave the other side up, and two clusters ran with one authority and the same tokens.
We had tried to mend that after the cut. No rule can, since a thief with removed disks says all that a second cluster does.

## Options
| Option | Verdict |
|---|---|
| One side exits when they meet | Built earlier, twice. Either the thief stops the only cluster, or both sides run on. And both have given wrong answers by then |
| An alarm, and a refusal of `fletch recover` | Built earlier, and kept for cluster version 1 and for old disks. It is a warning, and no fix |
| Only `recover-atlas` needs most of the roll | Not enough: a minority that has three of the atlas's voters needs no recovery, and serves beside the majority that has made one |
| Recovery, removals and the leader's vouching all need most of the roll | Chosen |
| The same, and exactly half wins if it has the oldest proxy | Not built. It saves half of the rarest case, and makes the rule harder to state |

## The details that mattered
- **The removed keep their votes.** "Most" used to hold if all who were not removed agreed. So a minority became the majority by removing the rest.
- **Removals are refused, and not merely useless.** A minority that removed the others could otherwise never be most again, even after the cut had ended. For the same reason a proxy that leaves is removed only while the rest are most.
- **No region may have half of the votes,** or the loss of one region would end the cluster, against P1. The largest region's proxies share one vote fewer than the others have. With two regions on the roll, each has exactly half.
- **A leader without most moves no replica.** In the first story of a cut, it replaced the other side's voters, and the atlas that the majority recovered then named voters that a shelf no longer had.
- **A recovered atlas keeps the old roll** until most of that have saved it. Otherwise a proxy that had answered the poll, and missed its result, could back both generations.
- **Two recoveries at once,** each giving up only the other's proxy, can both succeed, since the proxies in between answer both. They then made two atlases with one version.
  We first had each proxy answer one recovery at a time, for 2 s. Taking that rule out broke no test, and a test that lost the first result broke the rule. So each recovery now also claims a generation above all that others have claimed, as in Paxos, and the later one wins.
- **None of it holds at cluster version 1.** Old and new builds would count different majorities, and a cluster that was halfway upgraded could stop with no way out.

## The way out for a minority
| Option | Verdict |
|---|---|
| Turn the survivors into a new cluster in place: new keys, certificates and tokens on running proxies, then recover the stranded shelves | Not built. It is a second recovery protocol, and a proxy that misses its end belongs to neither cluster |
| `fletch salvage` reads their stopped folders and writes an ordinary backup, which `fletch restore` loads into a new cluster | Chosen. It is a function of fixed files. The restore already gives new versions and a new epoch, and `fletch init` a new authority. It leaves the tokens out |

## What it costs
- **Availability.** A cluster that loses half of its roll at once now stops altogether after 2 to 4 s. Before, it served on wherever shelves had their quorums, if the atlas had one too, and `recover-atlas --data` revived even two proxies in place.
  With three regions of two, that is the loss of a region and one more proxy within about 10 s, before the roll has shrunk. If they are gone for good, the way out is an outage for a restore, and new credentials for all clients.
- **A checkout** waits for nothing new; we did not measure it. Each message that arrives stores one time, and the atlas's leader counts the roll every 50 ms.
