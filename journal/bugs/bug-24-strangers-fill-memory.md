# Bug 24: strangers' connections took a proxy to twice its memory

State: fixed

Found by: the review at 52a7f88

**How it showed.** 3,500 TLS connections without a token took a proxy with `--memory 512MiB` to 1,118 MiB, and stayed open.

**Cause.** TLS collects a handshake message of up to 256 KiB, also after the handshake. Each raw byte gave a parked connection a new deadline, though no request ever began.

**Fix.** TLS may take 20 KiB without giving any plaintext out. A connection that is parked while TLS holds input gets one last request. And only one TLS connection for each MiB of `--memory` may be without a token.
Beyond that, the address that has most loses one. If that is under 2 s old and no greedier than the newcomer, the newcomer is closed, or else nobody in an honest rush would finish a handshake.

**Tests.** `TestStrangersConnectionsKeepAProxyWithinItsMemory` (real processes), `TestStrangersHaveFewConnectionsAndShutNoOtherAddressOut`.

**Cost.** In a rush of more new TLS connections than that, some are closed and must try again. Not measured.

**What failed.** The limit on bytes alone: with 19 KiB on each connection, an empty proxy still took 449 of 512 MiB.

This fix let a flood keep new clients out: see [bug 191](bug-191-strangers-shut-out-newcomers.md).
