# Bug 1030: after a recovery, a timer that had run was said not to have

State: fixed

Found by: a test of the tools for disasters, on real processes

**How it showed.** A key had left its receipts in the archive of a shelf that was later recovered. `GET /v1/follow-ups/{id}` then gave 404 for five timers that had run.

**Cause.** A follow-up's ID has no epoch, so the question went with the present one. The holder took that for proof that the ID was newer than the lost archive.

**Fix.** The epoch of such a question excuses no archive. The answer is 410: nothing tells any more whether it ran.

**Test.** `TestAnOutcomeThatWasInALostArchiveIsNotDenied`.

**Cost.** None. The receipt is gone with its shelf, so a retry on such a key gets 410 too. The manual now says so.
