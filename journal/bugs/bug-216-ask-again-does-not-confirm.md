# Bug 216: asking again did not confirm the removal of an issuer or an endpoint, or the end of a rotation

State: fixed

Found by: a tester of the commands for operators

**How it showed.** With half of the proxies silent, `fletch issuer remove` ended as unknown and said to ask again. Asked again, it said at once that no issuer has that name. So did `endpoint remove`, and `authority finish` and `cancel` said that no rotation is under way.

**Cause.** They looked at one proxy's atlas, which had the unconfirmed change, and sent nothing.

**Fix.** They send a command all the same, as `token revoke` does, and complain once that is confirmed. Where there is no rotation, the command is to finish the one to the current authority, which changes nothing.

**Test.** `TestAskingAgainWaitsForARemovalThatWasNotConfirmed`.

**Cost.** The complaint about a wrong name waits for the cluster. An `authority cancel` without a rotation is logged as a finish.
