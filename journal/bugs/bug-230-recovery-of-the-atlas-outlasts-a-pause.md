# Bug 230: a `recover-atlas` whose proxy stood still acted on a later outage

State: fixed

Found by: a reading of the operator's commands

**How it showed.** In a story. The proxy was paused as the request arrived, or its machine was frozen in the first round. The three voters that were named came back, and paused again. The proxy then went on, and removed them for good.

**Cause.** [The mark of the outage](bug-226-late-recovery-of-the-atlas.md) changes only if that proxy hears a leader, and was looked at only on arrival. The timeout began when the core took the request, and left out a freeze.

**Fix.** The mark also has the proxy's clock, and the recovery's timeout counts from that reading, with whatever the clock may have skipped. So it acts only while its sender would still wait. With `--data`, the proxy's first answer has the reading.
A request that reaches another proxy than its status did is now told so.

**Tests.** `TestARecoveryOfTheAtlasDoesNotOutlastAPauseOfItsProxy`, `TestARecoveryOfTheAtlasCountsFromTheStatusOfItsOwnProxy`, `TestARecoveryInTheFolderCountsFromTheProxysFirstAnswer`.

**Cost.** With `--data` a recovery has 14 s instead of 15. A wall clock that steps ahead during one may end it, and it must be run again.

**Not changed.** A freeze that stops the wall clock too cannot be noticed.
