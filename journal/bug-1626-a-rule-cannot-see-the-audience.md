# Bug 1626: a rule cannot see a token's audience

State: open

Found by: a test of rights from outside

**How it shows.** A rule with `claims = {"aud": "tickets"}` is deployed, and a token with that audience gets 403. `ctx.caller` lacks `aud`, `exp`, `nbf`, `iat` and `jti`. The manual says only that arrays and objects are ignored. Nobody gains a right.

**Cause.** `claims.set` keeps none of those five for the user.

**Fix.** None was tried, for lack of time. To keep them adds bytes to each of a user's calls, and fields to every `ctx.caller` that a procedure stores.

**Test.** `TestARuleCanSeeATokensAudience` is expected to fail.
