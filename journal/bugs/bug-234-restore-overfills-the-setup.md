# Bug 234: a restore that overlapped a deploy could leave a setup too large for a backup

State: fixed

Found by: a reading of the operator's commands

**How it showed.** In a test of the atlas, which ended a restore with a setup of over 9 MB. A restore's request has room for 8.

**Cause.** Only the proxy that was asked measured the two setups together, against an atlas that may lack a deploy, as in [bug 215](bug-215-guards-only-at-the-proxy.md).

**Fix.** The atlas measures them too, as it ends the restore. The proxy applies both measures, also at the beginning.

**Test.** `TestTheAtlasItselfKeepsARestoreFromOverfillingTheSetup`.

**Cost.** The atlas's records of tokens are longer than a backup's, so setups that are mostly tokens reach the limit of 7 MB sooner.
