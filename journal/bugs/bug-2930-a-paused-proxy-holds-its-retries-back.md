# Bug 2930: a proxy that was paused holds its retries back

State: open

**For users.** If a proxy is paused while it uses a full holder, it is slow for a while to resend requests that get lost on their way to that region. No answer is wrong, and a change of leader still brings a retry at once. Use a client that sends a copy to another proxy, as Fletch's do.

Found by: reading 41110683

**How it shows.** In the simulator, a proxy is paused for 5 s while one answer is on its way that has queued for 0.28 s. Ten seconds later it writes to an idle neighbour of that holder, and the request is lost.
The write has no answer after 3 s. Without the pause it has. This has not been tried on real processes.

**Cause.** `queues.note` takes the whole time from a try to its answer for a trip through the queue, with the origin's own pause, and has no upper bound. Retries to the whole region then wait for twice that trip, and it is remembered for four times as long.
Quick answers do not shorten it. With `behindQueue` always false, the test passes.

**What a fix needs.** A trip should leave out the time in which its origin did not run, and have a limit.

**Test.** The case "with one" of `TestAProxysOwnPauseHoldsNoRetryBack` is expected to fail.
