# Bug 26: strangers took the room for large answers, and users that for large bodies

State: fixed

Found by: the review at 52a7f88

**How it showed.** While strangers asked for `/openapi.yaml` and announced bodies that never came, 177 of 205 large reads were refused. While users stalled chunked bodies of exactly 8 KiB, an admin's deploy got 429.

**Cause.** All large answers shared one room. A user's body took room only to see whether more followed.

**Fix.** Strangers get an eighth of the room for answers at most, and all users together half. A user's body never takes room. A crowd can still use up its own audience's part, for large answers only.

**Tests.** `TestStrangersDoNotTakeTheRoomForLargeAnswers` (real processes), `TestUsersAndStrangersLeaveRoomForOthersAnswers`, `TestNoCrowdOfUsersTakesTheRoomForLargeBodies`.

**Cost.** Users' large reads get 429 sooner. Not measured.
