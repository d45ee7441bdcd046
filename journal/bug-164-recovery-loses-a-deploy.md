# Bug 164: `recover-atlas` can lose a confirmed deploy

Known issue: If three voters of the atlas are cut off from the other proxies, confirm a deploy or a new token, and are then lost for good, `fletch recover-atlas` goes on without that change. It must be made again. No object is lost.

State: open

Found by: the check of [the changed tests](changed-tests.md)

**How it showed.** The guarantees had said that `recover-atlas` "loses nothing", and were changed to "loses no object". In a story, three proxies of ten confirmed a deploy, and the recovered atlas lacked the module.

**Cause.** A deploy waits only for the proxies that have lately reported. In a cut those are the few on its side. [Bug 23](bug-23-recovery-undoes-a-revocation.md) mended that only for commands that take rights away.

**Test.** `TestARecoveryOfTheAtlasLosesNoConfirmedDeploy` is expected to fail.

**What is left to try.** Every command could wait for most proxies, as a revocation does. Deploys would then end as unknown while half of the proxies are silent. No fix has been tried.
