# Bug 1433: `caught_up_at` was fresher than its table

State: fixed

Found by: a test of followers from outside

**How it showed.** A table was locked for 15 s. Afterwards it lacked a write that had been confirmed 14 s before its `caught_up_at`.

**Cause.** Two pages are read ahead, and each was given the time at which it was stored.

**Fix.** The time that the last two steps took is subtracted.

**Test.** `TestATableIsNoFresherThanThePagesThatItHas`.

**Cost.** The time is too early by up to that much.
