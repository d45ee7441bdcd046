# Bug 228: a late `recover` gave up a shelf that had served meanwhile

State: fixed

Found by: a reading of the operator's commands

**How it showed.** In a story. A stranded shelf came back, confirmed a write, and was stranded again. A `recover` from the first outage then gave it up, which may lose such a write.

**Cause.** [Only the proxy checked](bug-209-late-removal.md) the request's age, on arrival, though it may be held up on its way to the atlas's leader as well.
And it went by the shelf's record, which does not change if the shelf serves while the atlas has no leader.

**Fix.** The atlas's leader gives a shelf up only if it has itself seen it stranded, without a break, ever since the version that the request names.
A new leader, or one that has not planned for 3 s, makes a new version to count from.

**Tests.** `TestALateRecoverySparesAShelfThatHasServedMeanwhile`, `TestAShelfMayHaveServedWhileTheControllerStoodStill`.

**Cost.** One more version of the atlas in each term, while a shelf is stranded. A `recover` that is asked for before the atlas has its leader, as in the second after `recover-atlas`, is refused and must be run again.

**Not changed.** A shelf that serves while it is cut off from a leader of the atlas looks stranded throughout. It is fenced before anything is revived.
