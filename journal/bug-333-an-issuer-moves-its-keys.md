# Bug 333: a withdrawn key stays valid if its issuer has moved its keys to another URL

State: open

Found by: a tester of the clients, by reading

**How it shows.** An issuer changes its `jwks_uri`, and withdraws a key at the new URL. [The manual](../docs/callers.md#issuers) says that the key ends within a minute, but it stays valid, and new keys are refused.
If the old URL fails, `FletchIssuerUnreachable` tells after 15 minutes. If it still serves the old keys, nothing tells. `fletch issuer add` again mends both.

**Cause.** Discovery runs only at registration, and the atlas keeps only the URL that it found.

**Considered, and not built.** To discover before each fetch. The atlas does not say whether a URL was discovered or given, so this would overrule an operator's `--jwks-url`.
And a fetch cannot store a new URL, so falling back to the stored one while discovery fails would bring withdrawn keys back.

**What is left to try.** A field of `Issuer` that says that its URL was discovered, also in backups, and the URL in `IssuerKeys`. That is a change of format.

**Test.** `TestAKeyEndsThoughItsIssuerHasMovedItsKeys` is expected to fail.
