# Bug 1971: erasing a cart whose timer had failed stranded its seat

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** On nine real proxies, 40 carts each held a seat, and their shelves were recovered, which marks calls as failed. `fletch erase` took one cart at once. The operator then retried the timers, as the manual says. That cart's found no cart, and its seat stayed held. The other 39 were freed.

**Cause.** The fix of [bug 1032](bug-1032-erased-cart-strands-its-seats.md) looked only for pending calls.

**Fix.** The command also lists the key's failed calls, whatever made them fail. If there is one, it erases nothing, and says to retry or drop that.

**What lost.** Waiting: only an operator ends a failure. Retrying it: the call may have run already.

**What is left.** A listing may miss a failed call that is between shelves, so the command lists twice. Shelves remember only the pending calls that have left them.

**Test.** `TestACartIsNotErasedWhileItsFailedTimerMayBeRetried`, on real processes.

**Cost.** Each key costs twice as many listings. An `erase` that used to succeed beside a failed call now ends with 1.
