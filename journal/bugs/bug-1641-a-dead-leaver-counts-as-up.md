# Bug 1641: the status counts a proxy that died while leaving as up

State: fixed

Found by: a test of the operator's tools, on real processes

**How it showed.** One of three regions was lost while one of its proxies was leaving. The status said "5 of 6 proxies are up", with four running. It left out its warning to restart no other proxy.

**Cause.** A leaver keeps its state when it falls silent, and the status went by the state alone.

**Fix.** It also goes by the atlas's note of the silence. Version 1 has no such note, so this takes cluster version 2.

**Test.** `TestAProxyThatDiedWhileLeavingIsNotUp`.

**Cost.** None.
