# Fetching a heap's memory before it is needed

**The problem.** A proxy whose collections came often gave its heap up to 448 MiB of room. We found two such proxies with 600 MB each, of which 150 were on huge pages.
Faults and the copying into huge pages took 7% of a profile. All that began at the moment when the proxy got busy.

## The options
| | |
|---|---|
| small pages first, and huge ones after a collection (before) | the core takes a fault for every 4 KiB, and then runs on small pages until the slow copying has caught up |
| ask for huge pages wherever the heap will grow: commit 9fcd350ae, "Have the heap grow onto huge pages" | no gain without a rush (0.99 of the time, in a paired run). **And the core stood still for 25 to 37 ms at a time,** 38 times in ten seconds on six proxies at the usual load |
| **another thread fetches the memory, and the heap gets only the room that has come** | chosen. In one profile of busy proxies, no such wait on any thread was over 3 ms, though the host may have been kinder then |

**Wrong guess:** that a huge page costs its 2 MiB of zeros, or 0.1 ms. In a virtual machine the host must often find the memory first, at about 60 µs for each 4 KiB. So 400 MB can take six seconds, on whichever thread touches them first.

Go maps memory only as its heap grows, and has no call to map more. So a proxy allocates untouched blocks at its start, and frees them ([pages_linux.go](../internal/shell/runtimetune/pages_linux.go)).

## What it costs
- Up to 1.3 GiB of addresses, which show as virtual size and in Go's figures of memory obtained and released. They are not resident.
- Collections stay frequent until the room has come. On a single core the fetching keeps to a twentieth of the time, and can then take a minute.
- It saves no processor time by itself: it moves a wait off the core. We did not measure a hot holder with this alone.

**Also tried:** the program's own code on huge pages. Two paired runs gave 0.98 and 1.01 of the time.
