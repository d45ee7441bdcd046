# Bug 1665: `recover-atlas` could forget a confirmed erasure

State: fixed

Found by: a review of the code

**How it showed.** In the simulator, the atlas's five voters are cut off from ten other proxies, and confirm an erasure. A recovery of the atlas by those ten would lack it.

**Cause.** An erasure waited only for the proxies that report, and not for most of the roll.

**Fix.** It binds, as a deploy does.

**Test.** `TestTheAtlassVotersAloneConfirmNoErasure`.

**Cost.** While a proxy is silent, each erasure is confirmed some seconds later.
