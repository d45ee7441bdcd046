# Bug 2801: the simulator did not see that a job had shrunk a value

State: fixed

Found by: `fletch-lab sim --seed 349911753521`, at aa7f88f8

**How it showed.** "#206 ran while every proxy's memory was full".

**Cause.** The checker's, like [bug 2282](bug-2282-a-shrinking-put-after-a-call.md). A put of 204,459 bytes ran just before the shortage. The job replaced that value with 3 bytes, and was rightly let through.
One log entry had both, so it showed a value of 4 bytes becoming one of 3. The checker knew no size that a job had left.

**Fix.** It knows that a job leaves a bare number.

**Test.** `TestAPutThatFollowsACallShrinksWhatWasPutBefore`.
