# Bug 1069: writes that the door refuses are counted as `other`

State: fixed

Found by: a review of the design

**How it showed.** In an overload, about 100,000 refused writes were counted as `other`, and none as `door`. It takes a balancer, a browser or a foreign `Host`.

**Cause.** The reason was looked up by the problem's detail, after the advice on copies had been added to that.

**Fix.** A problem keeps its first cause apart from its detail. The two other places that compare a detail see the core's outcome, to which nothing is added.

**Test.** `TestAWriteThatMayHaveCopiesIsCountedByWhyItWasRefused`.
