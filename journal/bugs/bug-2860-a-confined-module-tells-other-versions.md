# Bug 2860: a confined module's rules let users name any key, and learn its version

State: fixed

Found by: a test of [confined modules](../confined-modules.md), on real processes

**How it showed.** A token for `merch/` deployed `confine("merch/")` with `allow_call("peek", read = ["account/*"])`. A shopper's call on `account/7` was rejected, but the answer had `"versions":{"account/7":7}`, and 0 for an account that did not exist.
So the team could tell which keys exist, and how often each is written. With `write`, the call also went to that key's holder as a write. No value was shown or changed.

**Cause.** Only the patterns of `allow_read` were held to the bounds. A call's keys were checked when it ran, and a rejection is an outcome like any other.

**Fix.** A source whose `allow_call` has a pattern outside its bounds does not compile. So the user's proxy refuses such a call. No release has had `confine`.

**Tests.** `TestAConfinedModuleLetsUsersNameNoOtherKey`, `TestATokenThatDeploysOneModuleReachesOnlyItsPrefix`.
