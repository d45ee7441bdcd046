# Bug 1542: watches kept `erase` out

State: fixed

Found by: a test of the fixes of erasure from outside

**How it showed.** 58 MiB of values were watched at and through a proxy. There, `erase` of another key failed with `the key's holder could not be reached in time`.

**Cause.** Since [bug 1224](bug-1224-old-disk-serves-a-long-deleted-value.md), `erase` learns a key's last version by a short watch, which was refused for want of room.

**Fix.** That watch is always admitted, and takes the version even of a value that finds no room. Only an admin can ask for one, and it ends with its request.

**Test.** `TestAProxyWithoutRoomForWatchesTellsAKeysLastVersion`.
