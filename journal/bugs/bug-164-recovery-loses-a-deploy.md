# Bug 164: `recover-atlas` can lose a confirmed deploy

State: fixed

Found by: the check of [the changed tests](../changed-tests.md)

**How it showed.** The guarantees had said that `recover-atlas` "loses nothing", and were changed to "loses no object". In a story, three proxies of ten confirmed a deploy, and the recovered atlas lacked the module.

**Cause.** A deploy waited only for the proxies that have lately reported. In a cut those are the few on its side. [Bug 23](bug-23-recovery-undoes-a-revocation.md) mended that only for commands that take rights away.

**Test.** `TestARecoveryOfTheAtlasLosesNoConfirmedDeploy`.

**Fix.** A deploy or a new token waits for most proxies, as a revocation does: see [bug 195](bug-195-old-code-across-one-cut-link.md).

**Cost.** They end as unknown while half of the proxies are silent.
