# Bug 215: commands that overlapped overfilled the setup, or revoked every lasting admin token

State: fixed

Found by: a tester of the commands for operators

**How it showed.** 44 deploys of 245 KB at once all succeeded, and then every backup failed for the size of its setup. Two revocations at once removed both lasting admin tokens.

**Cause.** Only the proxy that was asked checked these, against an atlas that had none of the other commands yet.

**Fix.** The atlas checks both as it carries a command out. It measures its own records in JSON. The proxy still measures them as a backup has them.

**Tests.** `TestTheAtlasItselfKeepsAFullSetupFromGrowing`, `TestTheAtlasItselfKeepsALastingAdminToken`.

**Cost.** The atlas's leader encodes the setup once for each command that adds to it; the time was not measured. Its records of tokens are longer than a backup's, so a setup that is mostly tokens is full sooner.
