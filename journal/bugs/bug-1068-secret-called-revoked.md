# Bug 1068: a secret in place of a name was called revoked, and could reach the log

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** `fletch token revoke SECRET --if-exists` said "revoked", and the token still worked. `DELETE /v1/tokens/SECRET%0A` got 200, and logged the secret.

**Cause.** The command never sent a name that was not listed. The API knew only a secret that was exactly a live token's, and only on that route.

**Fix.** Both refuse a name that has the shape of a secret anywhere in it. The API does so for the subject of every command, before that is noted for the log.

**Test.** `TestASecretIsNeverCalledRevoked`, `TestASecretInPlaceOfANameIsRefusedAndNotLogged`.

**Cost.** No command can name something that looks like a secret.
