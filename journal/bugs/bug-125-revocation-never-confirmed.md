# Bug 125: a healthy cluster never confirmed a revocation

State: fixed

Found by: a tester of the fix of bug 23

**How it showed.** Machines died one at a time, and were replaced under new names. Once half of all names were dead, `fletch token revoke` always ended as unknown, and blamed the atlas's leader.

**Cause.** The first fix of [bug 23](bug-23-recovery-undoes-a-revocation.md) waited for most of all proxies that had not been removed. The unanswered commands also stayed in the leader's queue.

**Fix.** An absent proxy drops out of the roll, once most of the roll have saved that. If half go silent at once, nobody can tell that from a cut, so the answer names them, and says to start or remove them.
The leader forgets such a command after a minute. `fletch token revoke` waits again even if the name has gone.

**Tests.** `TestARevocationIsConfirmedAfterMostProxiesHaveDiedOneByOne`, `TestAMinorityConfirmsNoLossOfRightsHoweverLongItIsCutOff`.

**Cost.** The roll is a new field of the atlas.

**What was rejected.** Leaving out absent proxies at once. Three voters that are cut off call all others absent after 9 s, which brings bugs 21 and 23 back.
