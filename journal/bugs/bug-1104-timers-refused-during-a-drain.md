# Bug 1104: a busy object's timers are refused while its shelf retires

State: fixed

Found by: a test of the core from outside

**How it showed.** During a drain, a block's holds got 429 after 256 timers, for 29 s.

**Cause.** A retiring shelf gives its buckets away first, and so can make no stubs to carry follow-ups. Nothing moved the full object ahead of the bulk.

**Fix.** Such a call goes to the shelf's successor, as in [bug 1103](bug-1103-need-hangs-during-a-drain.md), and has its objects brought there.

**Test.** `TestAnObjectGetsAnyNumberOfTimersWhileItsShelfRetires`. On real proxies none of 1,576 holds was refused, and the slowest took 1.1 s.

**Cost.** The object takes its 256 follow-ups along. A new shelf still has the limit until its first bucket comes.
