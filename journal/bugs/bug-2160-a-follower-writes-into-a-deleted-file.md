# Bug 2160: a follower writes into a deleted file

State: fixed

Found by: trying logrotate's ways on real processes

**How it showed.** A follower's file was renamed, gzipped and deleted. Five of ten orders were in no file, and the next run ended with 0. The manual said to stop the follower first, and nothing enforced that.

**Cause.** The follower looked at its path only when it started.

**Fix.** The cursor moves only once the path is seen to lead to the page, and that is synced. [rotated-files](../rotated-files.md) has the design.

**Test.** `TestALineIsAtItsPathOrTheFollowerStops`, `TestNoLineIsLostToARotationWithinItsPage`, `TestAFollowerStopsWhenItsRedirectedOutputGoes`.

**Cost.** Two more syncs for each page, both of the cursor's folder.
