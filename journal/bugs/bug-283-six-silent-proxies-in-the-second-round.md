# Bug 283: six silent proxies hid the seventh once it had failed

State: fixed

Found by: a tester of the fix of [bug 270](bug-270-six-silent-proxies-hide-the-rest.md)

**How it showed.** The seventh proxy refused its first attempt, and served from then on. A put was unknown after 90 s.

**Cause.** That fix held only for the first round. Then the first and the second three took turns again.

**Fix.** The rule of [bug 280](bug-280-clients-circle-among-silent-proxies.md), which holds in every round.

**Test.** `TestAWriteReturnsToAProxyBehindSixSilentOnes`, and its likes in TypeScript and Python.

**Cost.** None of its own.
