# Bug 890: a proxy that stalled dropped the first byte of a request

State: fixed

Found by: a tester, on real processes that were starved of processor time. It was never released

**How it showed.** One of 54,000 operations, a plain read, was answered with 405. Its `GET` had become `ET`.

**Cause.** A parked connection waits by reading one byte, and keeps that for the next read. It then goes to the crew, with a second's deadline for parking again.
If the proxy stood still for that second, the crew never looked at the connection. It was parked, and read a second byte over the first.

**Fix.** A socket that holds a byte has input, and does not wait.

**Test.** `TestAwaitingTwiceLosesNoByte`. With `Limits.Park` at 300 ns, the whole server gave the same 405 within 10 ms.
