# Bug 700: a heartbeat that had waited through a freeze told the time

State: fixed

Found by: `TestAProxyThatWasFrozenTakesNoRequestByItsOldTime`, once other timing had put a heartbeat on its way at the moment of the freeze

**How it showed.** A proxy that had been frozen for 10 s took requests by a time that lagged by those 10 s, until a newer message of a leader came. A token that had expired meanwhile would have been accepted for that moment.

**Cause.** After a freeze a proxy waits until some group tells it the time. What it had been told *before* the thaw did not count. But a message that was sent before the freeze, and taken after it, did.

**Fix.** What a replica is told in the first 100 ms after a freeze counts as being from before it.

**What is left.** That is a margin and no proof: a message that takes longer to be read still counts. [Bug 1172](bug-1172-a-heartbeat-read-late.md) has replaced it.

**Cost.** A wall clock that steps ahead costs up to 100 ms more of 503.

**Test.** `TestAHeartbeatThatWaitedThroughAFreezeDoesNotTellTheTime`.
