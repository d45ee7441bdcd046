# Bug 331: an expired token kept its name

State: fixed

Found by: a tester of the operator's tools

**How it showed.** The manual's `token create on-call --ttl 12h` was refused on the next day: "there is already a token named".

**Cause.** Only a revocation freed a name.

**Fix.** A new token replaces one of its name that has expired by the cluster's clock. A restore replaces none, as before.

**Test.** `TestAnExpiredTokenGivesUpItsName`.

**Cost.** None.
