# Bug 264: with a full setup, `issuer add` could not withdraw a key

State: fixed

Found by: a tester of the fixes of the clients

**How it showed.** Once the setup had 4 MiB, `issuer add` of a registered issuer was refused, though it had fewer keys than before. So was the change of an endpoint's secret.

**Cause.** Every such command counted as an addition.

**Fix.** It counts only if it makes the record larger. Left out are keys from an unchanged URL, which the leader would fetch in any case, and an endpoint's secrets, which are few and short.

**Test.** `TestAFullSetupLetsKeysAndSecretsBeReplaced`. The test of bug 240 expected an unchanged endpoint to be refused, and now repeats commands that would enlarge their records.

**Cost.** A full setup can still grow by its endpoints' former secrets.
