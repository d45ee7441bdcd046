# Bug 175: an old disk that knew no member never caught up

State: fixed
Found by: a tester of the fixes of the core

**How it showed.** A proxy started from a copy of its disk, after all the others that the copy knew had been replaced at other addresses. It answered 503 for good, though `--join` named live members.

**Cause.** It dialed only the addresses in its atlas, and turned away the members that dialed it, since it did not know them. Only an empty folder used `--join`.

**Fix.** A proxy that has had no link for 2 s also dials its `--join` addresses, every 2 s. From a certified proxy there that it does not know, it takes a newer atlas and nothing else, as it already did at a former member's address.
It still takes none from a proxy that dials it, because that would need no trusted address. So such a disk must be started with `--join`.

**Test.** `TestOrphanLearnsFromASeed`.

**Cost.** One handshake with each seed every 2 s, while a proxy has no link.
