# Bug 1264: a restore of large objects still floods narrow links between proxies

State: open

Found by: a test of the mended recoveries and restores, on real processes

**How it shows.** Six proxies had links of 5 Mbit/s, on a busy machine. A restore of 300 objects of 60 KB had not ended after 180 s and over 500 MB, in both of two runs, and shelves changed leaders up to 20 times.
At 50 Mbit/s it takes 5 s and 112 MB. As many bytes in objects of 1 KB took about two minutes, 264 MB and 8 elections. The cluster stays closed meanwhile.

**Cause.** The fix of bug 1047 paces only a piece's first try. It is still sent again after 0.8 s, though it may take longer to cross and commit.
And each shelf's window lets one object go, however large, while all shelves share the same links.

**What was tried.** With 8 s between tries, one run ended after 61 s and 245 MB. But it still had 15 elections, and a lost piece would wait that long. So that is only a part of the fix, and was not kept.

**Test.** `TestARestoreSendsNoPieceAgainThatIsStillOnItsWay`, an expected failure. It shows the first cause only.
