# Bug 1192: at cluster version 1, restored voters lose a write though witnesses run

State: open

Found by: a test of the core from outside

**How it shows.** Five real proxies were upgraded from the first release, without `fletch raise-version`. The three voters of a shelf went back to copies. The proxy that had confirmed a write then served the value before it.

**Cause.** Marks are part of version 2, as are the guards against freezes and a second cluster. The first release cannot read them, and the way back to it stays open until the version is raised.

At version 2 the same holds for the fixes of bugs 1193, 1316 and 1460, which need messages and fields of version 3.

**An attempt that failed.** At version 1 we let most unsure voters count only after `confirm-disk`. The test then passed. But a simulated power cut of 15 sound proxies left every shelf refused a minute later.
An upgrade that stops all proxies at once looks the same. That breaks the promise that a cluster serves again once every proxy is back, so we took it out.

**Other options.** Neither has been built.
- Raise the version to 2 once every proxy can follow. That breaks the promise that it rises only on command.
- Send marks to those peers whose hello names a later build, and store them apart from the log. That breaks no promise, but messages would no longer be encoded by the cluster's version alone. The first release refuses a frame with an unknown message, and a store with an unknown key.

**Test.** `TestAShelfWhoseDisksAllWentBackStopsAtVersion1` is expected to fail.
