# Bug 1280: a hub's slow disk slows the reads of its whole region

State: fixed

Found by: a test from outside of the fix of [bug 1190](bug-1190-a-witness-that-crashes-forgets.md)

**How it showed.** On six real proxies, the disk of Frankfurt's hub stalled for 0.5 s at a time. At its neighbour, the median read of a hot key in Osaka went from 0.17 s to 0.61 s. At 4fe11fcb it stayed at 0.17 s.

**Cause.** Every answer waited for its mark to reach the disk, also at a proxy that only passes it on to those whose reads it has merged.

**Fix.** The answer to a merged read goes on to other proxies at once. It carries the mark, and waits for the disk where it is used. The same run now stays at 0.17 s.

**Test.** `TestASharedReadWaitsForTheDiskOfItsOwnProxyAlone`.

**Cost.** A hub that crashes at that moment may forget the mark. The reader's own proxy cannot.
