# Bug 200: answers to the pings of an earlier run were believed

State: fixed
Found by: `fletch-lab sim --seed 64 --upgrade`, at 9c1294c

**How it showed.** A proxy restarted just after it had joined. It then measured half of the true round trip to every other region, and by that measure stayed "unfit to lead" for minutes.

**Cause.** A proxy's clock starts anew with its process, so the stamp in a late pong passed for a recent one. One such sample did no harm. But since [bug 150](bug-150-island-of-two-regions.md) a proxy that starts pings all others,
so there were many. They could also have vouched for an atlas.

**Fix.** A ping names its run, and a pong for another run is dropped.

**Test.** `TestPongsForAnEarlierRunDoNotVouchForAnAtlas`, and that seed.

**Cost.** Nine bytes in each ping and pong, which is a change of format.
