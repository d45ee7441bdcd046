# Bug 281: an import of tiny objects, or a retirement after it, took proxies beyond `--memory`

State: fixed

Found by: a tester of the operator's tools

**How it showed.** Five proxies with `--memory 512MiB` imported 520,000 objects of one byte, and then one left with `--retire`. In three runs of five a proxy peaked at 530 to 560 MiB.
In a run with heap profiles one peaked at 600 MiB, with 367 MiB live for data that counted as 107.

**Cause.** An idle object is counted well enough. Four things were not:
- An object arrives unpacked, which takes about 250 bytes, and twice that on a leader. They came faster than they were packed: 242 MiB in one profile.
- A retiring shelf gave 8 MiB of encoded objects at once, which is 200,000 tiny ones. The limit of bug 267 was looked at only between such steps. The decoded parcels took 131 MiB at their taker.
- A restore likewise had 4 MiB of lines under way, which is 120,000 objects.
- A process had up to 67 MiB more resident than Go thought that it held. The heap asks for huge pages, so the kernel may fill in the small ones that Go gives back.

**Fix.** Beyond 16,384 unpacked objects, each new one pays for packing one. A retiring shelf gives no more objects than it has room for forwards. A restore's batch has at most 1,024 lines.
A heap that has once reached its limit asks for no more huge pages.

**Tests.** `TestObjectsArePackedAsFastAsTheyCome`, `TestARetiringShelfGivesNoMoreObjectsThanItHasRoomForForwards`, `TestTinyObjectsAreLoadedAFewAtATime`, `TestAHeapThatHasReachedItsLimitAsksForNoHugePages`.
The same case then peaked at 365 to 375 MiB in three runs on crowded cores. With 620,000 objects, which is more than fit, and with profiles being taken, it peaked at 460 MiB, most of it garbage within Go's limit.

**Cost.** A proxy whose heap has reached its limit loses its huge pages bit by bit until it restarts, and is slower for it. That was not measured.
A restore of tiny objects loads at most 16,384 in a round trip. On loopback it took as long as before, and so did the retirement.

**Not done.** An administrator who calls the restore's route directly can still send 8 MiB of tiny objects in a batch. Buckets still travel by their packed size, and take a few times that on the way.

**Also seen.** A restore that had run short of memory was still refused after a proxy had left and four had been added. In two runs of four it finished within a minute. In the others one of
the region's three proxies voted in all three of its shelves, and stayed 86% full while the rest had room. That lasted for the five minutes of one run. In the other, two more proxies in the region ended it.
