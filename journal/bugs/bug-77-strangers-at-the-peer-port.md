# Bug 77: strangers at the peer port filled a proxy's memory

State: fixed

Found by: the review at 52a7f88

**How it showed.** A thousand connections with a self-signed certificate took an empty proxy from 46 to 438 MiB of its 512.

**Cause.** As in [bug 24](bug-24-strangers-fill-memory.md). The peer port bounded such connections, but not their bytes.

**Fix.** A connection may send 20 KiB in all until it proves to be a member's. Their number follows `--memory`, as at the clients' port, up to 1,024.

**Tests.** `TestStrangersAtThePeerPortKeepAProxyWithinItsMemory`, with `TestQuietStrangersAtThePeerPortKeepAProxyWithinItsMemory` as its control.

**Cost.** A proxy with 512 MiB takes 512 peers' handshakes at once, and not 1,024.
