# Bug 170: on a shelf without buckets, calls could pile follow-ups on one object

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** By reading, and then in a test of the keeper; not on real processes. A call that is carried by a cart, writes a busy object first and makes one follow-up put that on the busy object, however many it had.
With over 1,024 on one object, no backup would succeed.

**Cause.** A shelf that is new or retiring has no buckets, and so can make no stubs. The last resort was the operation's first object. The check for room took off the follow-up that the run ends, though another object carried that one.

**Fix.** A run's last resort is its own carrier, so the count is of the object that gets them.

**Tests.** `TestWithoutBucketsARunAddsNothingToAFullObject`.

**Cost.** None known.
