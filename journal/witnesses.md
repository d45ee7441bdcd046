# Witnesses: a group whose disks went back asks the rest of the cluster

## The problem
Five voters outvote two old disks ([rejoining](rejoining.md)). With three or more, they resumed as after a power cut, and served old values without an error ([bug 3](bugs/bug-03-outdated-voters.md)).
Inside the group nothing can show the difference. But a confirmed write has always been heard of outside it, or at least by the proxy that answered the client.

## Options
| Option | What stays open | Verdict |
|---|---|---|
| The atlas saves each shelf's mark every 30 s, and when the shelf falls silent | A write 2 s before an instant restore was still lost. Each save changes every shelf's record, so all of them travel to all proxies | The first prototype. It proved that a mark only refutes, and never stops a sound group |
| The same, once a second | The last second. At 400 proxies it is about 40 kB a second to each proxy, and a whole atlas on each disk (estimated) | Not built |
| Every commit waits for an anchor outside the cluster | Nothing | Not built: one more round trip in each checkout, and one more system to run |
| Marks in answers, parcels and pongs, and an inquiry of all proxies before most unsure voters count | Only what is impossible, and the second in which a witness has not yet saved | Chosen |

## What we had to get right
- **The inquiry must wait for silent proxies.** Asking most of them is not enough, since a fresh write has one witness. But waiting for every dead proxy would let one forgotten machine block all restarts.
  So each mark that a leader reports carries its atlas's version, and the atlas notes in which version a proxy fell silent. One that was silent before the report can know nothing later, and is excused.
- **It must follow the restarts.** An answer from before one of the voters' processes began says nothing of what that process has forgotten (`BREAK_NEW_INQUIRY` in `spec/rejoin.pml`).
- **A leader needs it too.** A deposed leader, one voter that was cut off with it, and three old disks are "all five" without any election (`TestALeaderCountsNoOldDisksThatHaveForgottenItsSuccessor`).
- **An answer by courier is encoded before its entry has an index.** So the courier marks the relay, as it commits the entry.
- **The origin is often a voter.** Then only the atlas's leader hears of the write, with the next report. Its pongs pass eight marks on to each proxy twice a second, so that losing it too does not matter for long.
- **The atlas needs no messages.** Each version names its own entry, and every proxy has one on disk.
- **Forgotten terms.** Unsure voters elect in a term that is the wall clock's second. A disk that returns from a forgotten term then differs in its terms, and not only in its data.

## Wrong guesses
- Our first model demanded that every elected leader hold every witnessed entry, and Spin refuted it in a second. A leader that three disks have forgotten, and that told nobody anything, may lack a later entry of an earlier term. That harms nobody.
  The model now checks a ballot at the moment that it wins, and that no two witnessed entries conflict.
- Spin also found two leaders in one term, if a candidate picks its term before the voters restart. The code picks it only after their pre-votes, and the model now says so.
- We first waited for a newcomer that had never started. `TestAfterAPowerCutNobodyWaitsForAProxyThatNeverStarted` showed it.

## What it costs
- **Availability.** After a power cut with one proxy of the roll missing, nothing serves until it returns or disks are confirmed. Before, the atlas elected a leader if it had all its voters, and only the missing proxy's shelves waited.
  And a group in which most voters restart at once waits for any proxy that died with them, or up to about 5 s earlier. If that never returns, it takes `fletch remove` or `fletch confirm-disk`.
- **Time.** Such an election takes one more round trip to the farthest proxy, or 0.5 s if an excused one is silent. An ordinary failover asks nobody (`TestAnOrdinaryFailoverAsksNoWitness`).
- **A checkout** waits for nothing new. Each answer and parcel has about 10 more bytes. A proxy whose table has changed syncs it once a second: about 20 bytes for each shelf.

`peak` on the simulator, with 5 regions of 3, `--scale 0.02` and `--seconds 0.3`; one run each, of its last phase:

| | Before | With marks |
|---|---|---|
| regional checkout, p50 and p99 | 47.6 and 198.5 ms | 47.6 and 198.4 ms |
| wide-area bytes for an operation | 759 | 763 |

The simulator does not time the new code. Marking an answer and noting it take 31 ns together, and allocate nothing (`BenchmarkMarkOfAnAnswer`). We did not compare real clusters, since the machine was too busy to show so little.

## What is left
- We had overlooked witnesses that join after the copies: [bug 395](bugs/bug-395-a-witness-that-joined-after-the-copies.md).
- The model's search with witnesses has one entry or none. With two it did not end in four minutes, so the rule for a deposed leader has only its test.
- Later fixes: [a message that outlasts the inquiry](bugs/bug-1193-a-message-outlasts-the-inquiry.md), [a snapshot over a differing log](bugs/bug-1316-a-snapshot-overwrites-a-differing-log.md), and [an origin that is a voter](bugs/bug-1460-a-voter-is-its-own-witness.md).
- [Bug 1461](bugs/bug-1461-no-witness-is-left.md) has what remains.
