# Bug 332: `leave` said that a proxy which had gone was handing everything over

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A second `leave`, after the proxy had exited, answered like the first. So did `drain` of a region without proxies.

**Cause.** Both succeed, so that they can be repeated, and each had only one answer.

**Fix.** They still succeed, and say that the proxies have already gone.

**Test.** `TestAProxyThatHasGoneIsNotSaidToHandOver`.

**Cost.** None.
