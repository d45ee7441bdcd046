# Bug 106: a sound store of the earlier build was called corrupt

State: fixed

Found by: a tester of the operator's commands

**How it showed.** Started on the data folders of 52a7f88, the mended build said "the data is corrupt", and advised moving each folder away. Doing so on every proxy would have thrown the cluster away.

**Cause.** The mends changed formats without a new cluster version, as is allowed before the first release. So the check of the format passed, and decoding failed.

**Fix.** The store's format record now begins with "layout 2". Each of the two builds refuses the other's store as being in another format, and advises the release that wrote it.
The names of the protocols between proxies have changed too, so that the two builds neither link nor join each other.

**Test.** `TestAStoreOfTheFirstLayoutIsNotCalledCorrupt`.

**Cost.** There is no upgrade in place from 52a7f88. Take a backup with that build, and restore it with this one.
