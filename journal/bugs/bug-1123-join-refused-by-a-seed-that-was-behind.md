# Bug 1123: a valid join failed for good at a seed that had missed a rotation

State: fixed

Found by: a test of joins and certificates from outside

**How it showed.** One of two seeds was cut off during `authority rotate`. 5 of 8 joiners with the new token exited with "not a proxy of the cluster".

**Cause.** A seed without the token's authority counted as a final refusal. A joiner cannot tell such a seed from one of another cluster.

**Fix.** That ends a join only once every seed has shown it, or the others have had two attempts' time. All 8 then joined. A first fix had no such time, so a wrong token and a dead seed kept a proxy trying for ever. `TestAStolenAndLostKeyIsReplaced` caught that.

**Test.** `TestJoiningEndsForAnotherAuthorityOnlyIfEverySeedHasOne`.

**Cost.** With a wrong token and a seed that does not answer, a proxy exits that much later. If all its seeds have missed the rotation, it still exits.
