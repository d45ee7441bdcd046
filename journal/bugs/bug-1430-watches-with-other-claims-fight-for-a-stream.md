# Bug 1430: watches with other claims took a stream from each other without end

State: fixed

Found by: a test of browsers' watches from outside

**How it showed.** One user had a JWT for each show, and the rule was `seat/{show}`. Two allowed watches stayed stale, and asked for 500 streams in 33 s.

**Cause.** A carrier leaves out a member whose key it is refused. That member took over, in order to be refused itself. With another token it was served, and left out the first.

**Fix.** The carrier names those that it has left out. They leave the group, try their own tokens, and join another.

**Test.** "part if their tokens may not read each other's keys", in shared.test.ts.

**Cost.** Such watches take a connection each.
