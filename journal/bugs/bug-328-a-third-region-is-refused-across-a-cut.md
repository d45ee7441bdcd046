# Bug 328: while two regions could not reach each other, a third was refused objects that it could reach

State: fixed

Found by: a tester of the operator's tools

**How it showed.** Osaka and Tokyo could each reach Seoul, but not each other. Seoul's proxies refused 3 to 15 of 48 objects for as long as the cut lasted, or until Tokyo's shelves retired.
`fletch status` there exited with 0, and said that their shelves serve. No answer was wrong.

**Cause.** These objects had their bucket on one side of the cut and their holder on the other. A request without an arrow goes to the bucket, whose proxy sent it straight on, into the cut.
Only an answer turns the origin's arrow, so every retry went the same way.

**Fix.** A proxy that would pass a retry from a second region to a holder in a third also probes that holder. If it has had no answer for 0.8 s, it sends the retry back to its origin, with the object's place,
and that sends it on. Wants do the same. First tries go as before, and so does all that is for a shelf which the atlas calls stranded.

If a voter has reported the shelf, the probes are already unanswered, and the request takes two more round trips. Otherwise the first request for such a shelf takes 2 s or more.
The answer turns the origin's arrow, so later ones go straight.

This finds the way to an object. It carries no parcel around the cut, so objects still cannot move across it, and an operation on objects that are held on both sides waits for the cut to end ([bug 342](bug-342-an-operation-spans-a-cut.md)).

**Tests.** `TestAThirdRegionIsServedAcrossACutBetweenBucketAndHolder`, `TestARetryGoesAroundACutThatNoVoterReports`. The case on real processes passes too.

**Cost.** A proxy that passes on such retries sends a probe every 0.4 s to each of their shelves. No format changes.
