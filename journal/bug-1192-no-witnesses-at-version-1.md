# Bug 1192: at cluster version 1, restored voters lose a write though witnesses run

State: open

Found by: a test of the core from outside

**How it shows.** Five real proxies were upgraded from the first release, without `fletch raise-version`. The three voters of a shelf went back to copies. The proxy that had confirmed a write then served the value before it.

**Cause.** Marks are part of version 2, as are the guards against freezes and a second cluster. The first release cannot read them, and the way back to it stays open until the version is raised.

**Options.** None has been built.
- Raise the version to 2 once every proxy can follow. That breaks the promise that it rises only on command.
- At version 1, let most unsure voters count only after `confirm-disk`. Every power cut then needs an operator.
- Send marks to those peers whose hello names a later build, and store them apart from the log. That breaks no promise, but messages would no longer be encoded by the cluster's version alone.

**Test.** `TestAShelfWhoseDisksAllWentBackStopsAtVersion1` is expected to fail.
