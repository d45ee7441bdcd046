# Recovering a shelf whose majority is gone

This is the first design. [rebuilding-recovery.md](rebuilding-recovery.md) has the one that replaced it.

**The problem.** When 10% of 400 proxies vanish, 3.2 shelves are stranded on average (replica-placement.md). If their voters
never return, a survivor's log is all there is, and it may be stale. Its objects may have moved on, and its buckets too, so
reviving it as it stands makes second copies. The rest of the cluster should work on meanwhile.

**How it works.** An operator has the atlas declare the shelf lost. Its replicas freeze, and every live shelf commits that it
believes nothing more from it. A new shelf, the heir, fetches the best frozen log and questions all live shelves in rounds. It
revives what is nowhere else, unless some record shows a later move: then the name is reported lost. Counts leap to a range
that belongs to this recovery, and IDs from before it get 410. Package salvage has the argument.

## Options and wrong guesses
These were weighed on paper. Only the last design was built.
- *Stop all moves while shelves testify.* Simple, but a second stranded shelf would then stop the whole cluster.
- *Have every shelf stop trimming notes, and dump all that it knows.* That sends two million keys through one proxy. It is also
  not enough: a note could be trimmed while its parcel was still out, and such an object shows in nobody's answer.
- *Chosen: each shelf watches, in memory, what leaves between two questions, and answers only once its parcels are taken.* A
  failover spoils a round, and costs one more. Nothing but the verdict is durable, so nothing has to be handed to a new heir.
- *Remove the dead voters*, the first sketch. Nobody talks to a removed proxy, so a majority that came back would never hear
  that it is void. They stay members.
- *Let a new leader stop waiting for a lost express partner*, as the core did. Its log may still have an object that went
  through the lost shelf and lives on elsewhere. Giving up everything that it holds was the next guess, and fails too: an object
  may have passed through before its own parcel was taken, and would arrive afterwards. So such a shelf is recovered as well.
- A bucket used to hear of a move before its parcel was taken. If the giver is then lost with no survivor, the trail ends at a
  live shelf, and nothing shows that the object is missing. Notes are now filed only after the take.
- *Refuse IDs up to two minutes ahead*, the most that can have run. Fresh operations would get 410 for that long after the
  loss. The horizon counts from the moment at which the lost shelves have surely stopped instead, and the report says so.

## What was measured
- 749 seeds of `go test ./internal/lab/sim -run RecoveryUnderLoad -recovery.seeds N`, which destroys majorities in mid-move
  amid other faults. The first 600 lost 2,167 shelves, 67 of them without a survivor. 747 passed. Two found a proxy that never
  reported again after a slow disk, and pass with the fix for that. Hardly any seed loses an heir, so stories do that.
- Eleven breakages of the rules above are each caught by a story: `go run ./test/sabotage -only "A recovery"`.
  A twelfth came with a later bug, in which an heir was discarded with all that it had revived ([journal/early-bugs.md](bugs/early-bugs.md)).
- Once, in the simulator, 400 proxies lost 40, and with them six shelves and 5,000 objects. From the last command it took 9.5
  simulated seconds, three rounds and 97 MB of questions and answers, and all 5,000 came back.

## What is not solved
(Since then, [fencing-a-recovery.md](fencing-a-recovery.md) and [ways-back.md](ways-back.md) have solved most of this.)

**A majority that is alive and cut off goes on serving its own clients.** No other shelf takes anything from it, and it erases
itself when the cut ends, but until then there are two copies for clients to see. The test under load was tried with the
majority cut off instead of destroyed. Of 64 seeds, 4 gave clients wrong answers: two stale reads, an ID that ran on both sides,
and a deletion that was thrown away. In 8 more no shelf was given up before the cut ended. That variant fails, and is not among
the tests. Only a lease from the atlas could close the gap, and then no operation would outlive the atlas. So the operator's
word has to be true, and the command tells them to stop those voters first.

Receipts in the lost shelf's archive are not brought back, and the atlas itself cannot be recovered.
