# Bug 152: joins under used names took the atlas's quorum

State: fixed

Found by: a tester of the fix of bug 101

**How it showed.** Three new proxies started at once under the names of three running voters of the atlas. All were admitted, the old ones were shut out, and the atlas stopped until `fletch recover-atlas`.

**Cause.** The guard of [bug 101](bug-101-remove-of-a-leaving-proxy.md) looked only at shelves.

**Fix.** The controller refuses a join under a used name, or a removal without `--force`, unless the other voters that report are a majority of the atlas's group, both as it is and as it is planned. A proxy that joins keeps asking.

**Test.** `TestJoinsDoNotShutOutMostVotersOfTheAtlas`.

**Cost.** Such a join waits until the earlier voters have been replaced.
