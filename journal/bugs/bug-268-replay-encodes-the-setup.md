# Bug 268: a voter of the atlas encoded the whole setup for each entry that it replayed

State: fixed

Found by: a tester of the fix of bug 253

**How it showed.** With 3.7 MB of modules, a restart took 1 s after 834 versions, and 0.3 s after 39.

**Cause.** The fix of [bug 253](bug-253-every-version-carried-the-setup.md) made entries small, and so checkpoints rare. Each entry was still followed by an encoding of the whole atlas.

**Fix.** The atlas is encoded only when its size or a snapshot is asked for.

**Test.** `TestAReplayDoesNotEncodeTheSetupForEachEntry`. The case was not rerun on real proxies.

**Cost.** None.
