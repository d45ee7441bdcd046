# Bug 2614: a circuit writes to its visit while the gatekeeper reads it

State: fixed

Found by: a cluster built with `-race`, whose clients reset a quarter of their streams, before any release had it

**How it showed.** The race detector reported it hundreds of times in seconds. No answer was wrong.

**Cause.** A request that could no longer start had its visit's task changed to a refusal, without the gatekeeper's lock.

**Fix.** It is refused with a visit of its own.

**Test.** `TestACircuitThatCannotStartLeavesItsVisitAlone`.
