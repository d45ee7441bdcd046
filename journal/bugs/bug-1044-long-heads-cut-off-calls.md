# Bug 1044: shoppers with large JWTs cut off each other's calls

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** 600 shoppers with tokens of 5 KiB kept one call each under way. In 15 s, 7,481 connections were closed unanswered, and 3,043 of those calls took effect.

**Cause.** The 257th request with a long head closed an older one, even if all were running. And the choice raced with the request, here and when connections ran out: one that was closed at the door still ran.

**Fix.** A further request waits half a second for a buffer, and then gets 429. It has only a slow borrower closed. Running and being closed are now states of one atomic value,
so an operation begins only if its connection can no longer be taken. The same run answers all of 16,915 calls.

**Tests.** `TestALongHeadNeverCutsOffAnOperation` and `TestARequestWhoseConnectionWasClosedForAnotherHasNoEffect`.

**Cost.** A head gets 100 ms to arrive. So over 2,560 unfinished long heads a second can make honest ones get 429. For a write, that 429 has the outcome `unknown`, since its headers are unread.
