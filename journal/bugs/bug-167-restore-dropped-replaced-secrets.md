# Bug 167: a restore dropped the secrets that had been replaced

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** An endpoint got a new secret, and a backup with `--secrets` was restored within the day. Messages then lacked the old signature, so a receiver that had not changed over rejected them all.

**Cause.** A backup's setup had only each endpoint's newest secret.

**Fix.** With `--secrets` it has the former ones too, each with the time until which it signs. A restore names an endpoint of the cluster's own whose former secrets differ.

**Tests.** `TestABackupWithSecretsHasThoseThatWereReplaced`.

**Cost.** Format: `former_secrets` in a setup's endpoints. In the Go client, `Setup.Endpoints` has another type. A backup may hold secrets whose day is over, which sign nothing.
