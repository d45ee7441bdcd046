# Bug 1910: a user's follow-ups count as a service's

State: fixed

Found by: [reading the code](../valid-accounts.md)

**Cause.** A follow-up does not record whose call made it. So the cap on one user's share of an object's demand does not apply to it.

**Fix.** From cluster version 4 a follow-up records that a user's call made it, and so do those that it makes. Its uses count as hers.
A backup keeps that, and a restore into a cluster of an earlier version drops it.

**Test.** `TestAUsersFollowUpCountsAsAUsers`. It shows how the use is counted, and not that an event can be drawn away so.
