# Bug 232: a proxy that had just been cut off still had removals refused

State: fixed

Found by: a tester of the promises

**How it showed.** A proxy was cut off, and within 2 s another joined. `fletch leave` of the new one, with the cut-off proxy first in `--url`, was refused: it "has joined since this was asked". It had joined before.

**Cause.** [The fix of bug 222](bug-222-since-from-a-cut-off-proxy.md) went by the proxy's lease on the atlas. That lasts 2 s into a cut, and a join does not outwait it.

**Fix.** With `current=true` a proxy asks the atlas's leader for the newest version, as a listing does. It answers once it has that version, or with 503 after 2 s.

**Tests.** `TestACommandIsNotDatedByAProxyThatHasJustBeenCutOff`, `TestAProxyThatHasJustBeenCutOffNamesNoOldAtlasAsTheNewest`.

**Cost.** `leave`, `drain`, `remove` and `recover` take one more trip to the atlas's leader and its quorum. While the atlas has no leader they are not sent at all.
