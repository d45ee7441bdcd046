# Bug 1910: a user's follow-ups count as a service's

State: open

Found by: [reading the code](valid-accounts.md)

**Cause.** A follow-up does not record whose call made it. So the cap on one user's share of an object's demand does not apply to it.

**What a fix needs.** A new field in each follow-up, which is a change of format. It has not been tried.

**Test.** `TestAUsersFollowUpCountsAsAUsers` is expected to fail. It shows how the use is counted, and not that an event can be drawn away so.
