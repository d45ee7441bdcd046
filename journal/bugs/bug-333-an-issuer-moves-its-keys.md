# Bug 333: a withdrawn key stayed valid if its issuer had moved its keys to another URL

State: fixed

Found by: a tester of the clients, by reading

**How it showed.** In a test. An issuer changed its `jwks_uri`, and withdrew a key at the new URL. The key stayed valid, and new keys were refused. While the old URL served the old keys, no alert told.

**Cause.** Discovery ran only at registration, and the atlas kept the URL that it found.

**Fix.** The atlas keeps the URL of the OpenID configuration instead, and each fetch follows it to the keys. A `--jwks-url` is kept as before.

**Test.** `TestAKeyEndsThoughItsIssuerHasMovedItsKeys`.

**Cost.** Two requests for each fetch, which fails if either does: while only the configuration is down, a withdrawn key stays valid, and the alert tells. If the two take over 3 s together, the first token of a new key gets 401, as it did if one took so long. An issuer that an earlier build registered keeps its old URL until `fletch issuer add` is run again. An earlier build cannot refresh one that this build has registered.
