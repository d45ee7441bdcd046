# Bug 103: a proxy that was frozen with its clock honours a revoked token for a moment

Known issue: If a machine is frozen together with its clock, as a hypervisor may do, and a token is revoked meanwhile, its proxy accepts that token after the thaw until the new atlas reaches it, usually within a second and at most for two.

State: open

Found by: a second look at the fix of bug 102

**How it showed.** In simulation, a machine was frozen while a token was revoked. After the thaw it took its old atlas for current, and so would have admitted that token.

**Cause.** The lease of [bug 150](bug-150-island-of-two-regions.md) ends by the proxy's clock, and this one stood still.

**Test.** The case "frozen with its clock" of `TestAProxyThatWasAwayTakesNoRequestByItsOldAtlas` is expected to fail.

**What is left to try.** Nothing at the frozen proxy can tell, short of a round trip for each request. But an operation could carry the version of the atlas that admitted it, and a holder could turn away one from before the last revocation.
That must not call an operation refused of which a copy has run. It has not been built.
It would also need the holder's own atlas to be current, and would not cover the routes that only read the atlas.
