# Bug 1829: a follower does not get past many silent proxies

State: open

Found by: a test of the clients, on real processes

**How it shows.** The first nine of a follower's URLs are silent. After its first pages it never asks the tenth again. With simulated time, the Go client gets past seven at a timeout of 10 s, and six at 30 s, as in 4fe11fcb. It breaks CLIENT-N2.

**Cause.** A read of a feed, like an admin's command, sends no probes, and goes on to the next proxy after a third of the time that it has left. The next read begins with the first proxies again, since those are avoided for only 5 s.
The other two clients have the same rules, and were not tried.

Fewer silent URLs slow a restore, whose steps each wait 12 s for each of them. A small one behind three takes 145 s. In 4fe11fcb it took 8 s, since a request for the status came first and had all three avoided. A longer one waited there too.

**Fix.** None was tried. Probes would tell silence sooner, but each idle consumer would then send one for every page.

**Test.** `TestAFollowerGetsPastNineSilentProxies` is expected to fail.
