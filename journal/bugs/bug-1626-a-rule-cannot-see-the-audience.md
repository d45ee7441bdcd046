# Bug 1626: a rule cannot see a token's audience

State: fixed

Found by: a test of rights from outside

**How it shows.** A rule with `claims = {"aud": "tickets"}` is deployed, and a token with that audience gets 403. `ctx.caller` lacks `aud`, `exp`, `nbf`, `iat` and `jti`. The manual says only that arrays and objects are ignored. Nobody gains a right.

**Cause.** `claims.set` keeps none of those five for the user.

**Fix.** They are kept like any other claim. An `aud` that is an array is ignored, as the manual says of all arrays.

**Test.** `TestARuleCanSeeATokensRegisteredClaims`.

**Cost.** About 50 bytes in each of a user's calls, and those fields in `ctx.caller` and `/v1/caller`.
