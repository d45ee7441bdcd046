# Bug 221: with a full setup, a lost admin token could not be replaced

State: fixed

Found by: a tester of the fix of bug 215

**How it showed.** `fletch token recover` was refused with "remove some", which takes the token that was lost.

**Cause.** [That fix](bug-215-guards-only-at-the-proxy.md) checks every new token in the atlas, also the one that is asked for through a proxy's folder.

**Fix.** That one is left out. A restore has room for twice a full setup.

**Test.** The case "token recover" of `TestTheAtlasItselfKeepsAFullSetupFromGrowing`.

**Cost.** None.
