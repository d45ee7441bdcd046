# Bug 81: `fletch status` advised starting voters that had been removed

State: fixed

Found by: the review at 52a7f88

**How it showed.** "Missing: osaka-1 (removed) ... Start them with their disks, which loses nothing." Nobody listens to a removed proxy.

**Cause.** The advice was the same for every missing voter.

**Fix.** It names the silent ones to start, says to leave the removed ones stopped and keep their folders, and tells both from those that run without a replica.

**Test.** `TestTheStatusDoesNotAdviseStartingARemovedVoter`.

**Cost.** None, but for the wording of the advice.
