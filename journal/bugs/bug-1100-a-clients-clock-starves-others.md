# Bug 1100: one client's wrong clock starves other operations

State: fixed

Found by: a test of the core from outside

**How it showed.** A service whose clock was 30 s slow made 80 checkouts a second. Another's transaction on two of its blocks got 504 at proxy after proxy, for 20 s. A fast clock starved its own client.

**Cause.** Queues go by age, and a service's age was the date in its ID.

**Fix.** The origin moves that date to within 2 s of the operation's arrival. It also remembers the age of an operation that had no answer, for a minute, so that a retry there keeps it.

Two designs lost. Going by arrival alone would put a client's copy at a second proxy behind all that came since the first. Trusting an ID whose `Fletch-Sent` is right would leave the bug to a service that makes its IDs long before it sends them.

The first try broke the pool of `pull`: clients that turned to a new proxy every second never seemed to starve. So the pool still admits by the ID's date, which decides no order.

**Test.** `TestAWrongClockPutsNoOperationBehindOneThatCameSecondsLater` and `TestAnOperationKeepsItsAgeFromOneAttemptToTheNext`. On real proxies the transaction now takes 2.4 s.

**Cost.** A slow clock still gains 2 s, and a fast one loses as much. A retry at a proxy that has not seen the operation counts as 2 s old at most. The origin keeps two more map entries for each operation.
