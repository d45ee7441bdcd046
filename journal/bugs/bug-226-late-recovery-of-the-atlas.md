# Bug 226: a late `recover-atlas` still acted on a later outage

State: fixed

Found by: a tester of the fix of bug 209

**How it showed.** The request was held up while the three voters that it named came back. When they paused again it arrived, and removed them for good.

**Cause.** [That fix](bug-209-late-removal.md) went by the atlas's version, and an election makes none.

**Fix.** The command first reads a mark that changes whenever the proxy starts or hears a leader of the atlas, and is refused if that has changed.

**Tests.** `TestALateRecoveryOfTheAtlasSparesALaterOutageOfTheSameVersion` and `TestAProxyTellsOneOutageOfTheAtlasFromTheNext`.

**Cost.** The status and the route each have a new field, `outage`. Both requests must reach the same proxy, so the command cannot go through a balancer that spreads them.
