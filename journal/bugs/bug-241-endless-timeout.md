# Bug 241: an endless timeout ended an operation at once

State: fixed

Found by: a tester of the clients

**How it showed.** In TypeScript, a put with a `timeoutMs` of `Infinity`, or from 2³¹, was "unknown" after 1 ms. In Python, a deploy with an infinite timeout raised `OverflowError` after it was sent.

**Cause.** The time went to a timer that cannot hold it.

**Fix.** Both cut it to what a timer can hold, which in TypeScript is 24 days.

**Test.** "a timeout that is too long for a timer does not end an operation at once" in `clients/typescript/test/retry.test.ts`, and `test_a_timeout_may_be_endless`.

**Cost.** None.
