# Bug 50: admin requests never left a silent first URL, and one unanswered request for a token stopped a client

State: fixed

Found by: the review at 52a7f88

**How it showed.** With the first proxy paused, `fletch status` and `fletch deploy` ran out of time though the second was well. When a login service once gave no answer, every later request of the client failed.

**Cause.** An admin's request had one attempt at a time, and that could take all of its time. All requests waited for a single call of the token's source, which had no bound.

**Fix.** In all three clients an admin's request also tries the next proxy after a third of its time, which is safe since [commands have IDs](bug-12-commands-run-again.md).
Making a token and recovering the atlas get only one attempt, so the Go client first finds a proxy that answers `/healthz`.
Go ends the source's context after the client's `Timeout`. TypeScript and Python call the source again after 10 s, and still take a late answer.

**Tests.** `TestACommandGoesOnToItsSecondURLWhenTheFirstIsSilent`, `TestOneUnansweredRequestForATokenDoesNotStopAClientForEver`, `silence.test.ts`, `test_retry.py` and `test_delays.py`.

**Cost.** With several URLs, making a token takes one more round trip. A Go token source must answer within `Timeout`.
