# Bug 288: strangers' certificates at the peer port filled a proxy's memory

State: fixed

Found by: a tester of the fix of [bug 77](bug-77-strangers-at-the-peer-port.md)

**How it showed.** 500 connections, each with a certificate of 17 kB that had 8,500 empty names, took a proxy from 52 to 557 MiB of its 512.

**Cause.** The port bounded the bytes that it read, but parsed they were 70 times as many, and were kept for 10 s.

**Fix.** The handshake fails if the certificates name a URI, or have over 4 KiB beside their hosts. Counting the hosts too caused [bug 298](bug-298-many-tls-names-break-links.md).

**Tests.** `TestAStrangersLargeCertificateIsNotKept`, `TestAChainMayNotBeLargeInOtherWays`.

**Cost.** None.
