# Bug 121: a client with short deadlines never left a silent proxy

State: fixed

Found by: a tester of the clients

**How it showed.** With the first proxy paused and 800 ms for each read, none of 15 was served, in all three clients.

**Cause.** A proxy was avoided only once a second attempt began, after a second, or its own attempt failed. An attempt that the deadline ended blamed nobody.

**Fix.** A proxy that is silent until the deadline is avoided for five seconds, as it would be for the 504 that it was told to give before then. A cancellation still blames nobody.

**Tests.** `TestAClientWithShortDeadlinesLeavesASilentProxy`, `TestAProxyThatIsSilentUntilTheDeadlineIsAvoided`, `silence.test.ts` and `test_retry.py`.

**Cost.** Such a client still loses the operations that try the silent proxy again, every five seconds. A deadline that is shorter than the round trip turns it from a healthy proxy for as long.
