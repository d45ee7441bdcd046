# Bug 1315: a running operation keeps a revoked token's connection

State: open

Found by: a test of permissions from outside

**How it shows.** A token is revoked while one of its writes is under way. That connection stays open until the write has its outcome or times out, where others end within 2 s.

**Cause.** The connection is spared so that the write's caller learns its outcome.

**Options.** To close it would make that outcome unknown for good, since a retry with the token is refused.

**Test.** `TestARevokedTokensConnectionDoesNotOutlastASlowOperation` is expected to fail.
