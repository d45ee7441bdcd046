# Bug 1281: a test of restored voters fails when its witness becomes a voter

State: fixed

Found by: runs of the end-to-end tests on busy cores

**How it showed.** With six at once on one core, `TestRealRestoredVotersStopAndSayWhy` failed in 3 runs of 48. The seat was read as sold, which is right, but the test expects no answer.

**Cause.** The test was wrong. It lists a shelf's five voters, and takes the sixth proxy for a mere witness. But a young, busy cluster may still rearrange its shelves.
In each failed run the sixth proxy had become a voter, and led the shelf with its whole log.

**Fix.** The test starts over with a new cluster, up to five in all, if the new value is served and the status has the origin as a voter. Any other answer still fails it at once.
It passes only when a shelf stops and says why.

**Test.** The same one, under the same load.
