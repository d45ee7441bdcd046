# Bug 1761: a proxy without streams forgot what users had paid for absent keys

State: fixed

Found by: a test of the fix of [bug 1431](bug-1431-sharing-spends-a-users-rate.md) from outside

**How it showed.** Every two seconds a user watched the same 14 absent keys for a moment. Five of her ten streams were refused with 429. While somebody else had a stream at that proxy, none was.

**Cause.** The writer of streams kept the list of what was paid, and it ends with a proxy's last stream.

**Fix.** The list passes from one writer to the next.

**Test.** `TestWhatAUserHasPaidOutlastsAProxysLastStream`.

**Cost.** A proxy without streams keeps that list, of 16,384 entries at most.
