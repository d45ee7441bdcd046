# Bug 1642: a backup over 256 kbit/s fails

State: fixed

Found by: a test of the operator's tools, on real processes

**How it showed.** A backup of 1 MB from six proxies gave up after three cuts, in both of two runs. The link carries that in 31 s. At 500 kbit/s, one had to start again.

**Cause.** The fix of [bug 1048](bug-1048-a-backup-over-a-slow-link.md) began with four pages at once. Each then got 8 kB a second at most. By the code, the client takes such a trickle for silence and sends copies, and a proxy cuts off an answer that is slower still.
The window could not shrink, since no page arrived.

**Fix.** It begins with one page. The same backup takes 48 s.

**Test.** `TestABackupTriesItsLinkWithOnePage`.

**Cost.** Two more round trips until the window is full.
