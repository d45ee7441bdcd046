# Bug 83: a message was tried again sooner than its endpoint asked

State: fixed

Found by: the review at 52a7f88

**How it showed.** `Retry-After` of four hours got a try after 70 minutes, and a date got one after a second.

**Cause.** The shell read only seconds. The core capped the pause at an hour, and took one of over two hours for the work of clocks that had been ahead.

**Fix.** The shell reads dates, against the answer's own `Date`. The core has no cap, and stores what was asked beside the time of the next try, so that any later holder can still tell it from a wrong clock. `fletch follow-ups retry` ends a pause that is too long.

**Tests.** `TestAMessageWaitsAsLongAsItsEndpointAsks`, `TestALongPauseThatAnEndpointAsksForIsKept`.

**Cost.** A follow-up's progress has one more field, in the log and in backups (`retry_after_s`).
