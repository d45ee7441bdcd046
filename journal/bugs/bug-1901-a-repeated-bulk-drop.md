# Bug 1901: a repeated drop in bulk took newer follow-ups

State: fixed

Found by: a comparison of the guarantees with the API's description

**How it showed.** `DELETE /v1/follow-ups?state=pending` was answered, a call scheduled a follow-up, and the same request with the same `Idempotency-Key` dropped that too. A balancer may send such a copy. The guarantees say that an admin's command takes effect once.

**Cause.** The drop does not change the atlas, which is what remembers commands. So its ID was ignored, and the Go client sent none.

**Fix.** A drop with an ID first has the atlas remember it, by a command that changes nothing. Only the attempt that the atlas names as the first goes on. Any other gets 410. The Go client, and so the command line, now send an ID. No format has changed.

To drop only what is older than the ID's date would need no atlas, but would rest on the sender's clock.

**Test.** `TestARepeatedBulkDropTakesNoNewerFollowUp`, on real processes. It fails without the fix.

**Cost.** Such a drop needs a quorum of the atlas. One without an ID, or `fletch follow-ups drop ID`, still does not.
