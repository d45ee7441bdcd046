# Bug 373: two shelves stay with a holder that counts no other voter as healthy

State: open

Found by: one of 1,951 fresh seeds at 05ba4da6

**How it shows.** `fletch-lab sim --seed 571961045395 -v` has a proxy whose disk is stuck, while others leave and are cut off. After the faults, 858 operations stay unfinished. No answer is wrong.
Two shelves are led by one proxy, which reports only itself as healthy, though their four other voters are healthy in other shelves.

**Cause.** Not traced. Our guess is that this is the proxy with the stuck disk, and that it hands nothing over since a handover needs a healthy voter.
We do not know whether 1261a67a has it too: its seeds are other ones, and 4,935 of them passed.

**Test.** `TestAHolderWhoseDiskIsStuckHandsOverWhileProxiesLeave`, an expected failure.
