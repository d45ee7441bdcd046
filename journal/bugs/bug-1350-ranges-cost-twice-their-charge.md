# Bug 1350: a request for many ranges cost twice what it was charged

State: fixed

Found by: CI

**How it showed.** `TestRangesOfAConsoleFileLeaveAProxyToItsClients` failed: the flood took 0.96 processors, where 0.9 are allowed and its share is 0.5. A run that passed had 0.81.

**Cause.** A stranger's work is charged by [elapsed time](bug-25-strangers-take-the-processor.md). For several ranges, net/http writes from a second goroutine through a pipe, so two threads were busy meanwhile.

**Fix.** The console ignores `Range`, as HTTP allows. Its files are small. No other public route has a handler of net/http.

**Test.** `TestRangesGetTheWholeFile`. The flood's test is unchanged.

**Cost.** A download of a console's file cannot be resumed.
