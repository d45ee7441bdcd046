# Bug 343: with one clock ahead and one voter down, a new token took the name of a live one

State: fixed

Found by: a tester of the fix of [bug 331](bug-331-an-expired-token-keeps-its-name.md), which caused it

**How it showed.** The clock of the atlas's leader stepped two hours ahead. A second `token create` under one name succeeded, and the first token, which had an hour to live, got 401 for good.

**Cause.** While the time is in doubt, commands go by the latest that it may be.

**Fix.** A new token goes by a time that has surely passed.

**Test.** `TestAClockThatIsAheadGivesNoLiveTokensNameAway`.

**Cost.** While the time is in doubt, an expired token may keep its name.
