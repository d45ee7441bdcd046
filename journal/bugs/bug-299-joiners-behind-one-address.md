# Bug 299: a trickle of strangers kept out proxies that joined from one address

State: fixed

Found by: a tester of the fix of [bug 285](bug-285-strangers-keep-far-proxies-apart.md), which caused it

**How it showed.** 120 silent connections a second, each from a new address, kept two proxies behind one address from joining.

**Cause.** Theirs was the only address that came twice, and so the only suspect. It lost each connection at once.

**Fix.** Suspicion counts only while suspects have most places.

**Test.** `TestAFloodFromEverNewAddressesDoesNotSingleOutAJoinerThatTriesAgain`.

**Cost.** A flood of suspects keeps half of the places.
