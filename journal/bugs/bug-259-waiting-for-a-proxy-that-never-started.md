# Bug 259: after a power cut, a small cluster waited for a proxy that had never started

State: fixed

Found by: the simulator's fresh seeds

**How it showed.** In seed 89848057676 all proxies restarted just after a newcomer was admitted. Every voter of every group was back, and yet no group elected a leader.

**Cause.** The newcomer was on the roll at once, but never heard that it was admitted. The others were too few without it, and it could ask again only of an atlas with a leader.

**Fix.** A newcomer gets on the roll only once it has reported an atlas on its disk.

**Test.** `TestAfterAPowerCutNobodyWaitsForAProxyThatNeverStarted`.

**Cost.** A join may take one more version of the atlas.
