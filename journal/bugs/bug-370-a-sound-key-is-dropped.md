# Bug 370: a sound signing key was dropped, and the withdrawn one stayed valid

State: fixed

Found by: a review among other people's programs

**How it showed.** An issuer replaced its key with one whose `x5c` had a negative serial number, as WSO2's do. After 75 s new tokens got 401, and the withdrawn key's got 200.
The log said only that the set had no key. An `n` with padding, and `"alg": "Ed25519"`, did the same. Of two keys with one `kid`, only the first was tried.

**Cause.** There were two, and either would have been harmless alone.
1. The whole JWK went to go-jose, which refuses a key for a flaw in any member. The reason was thrown away.
2. A set without a usable key counted as an issuer that is down, so nothing changed. Bug 244 had the same cause, and its fix covered only too many keys.

**Options.**
- `GODEBUG=x509negativeserial=1` cures the one input, and no other flaw of a certificate or a thumbprint.
- Deleting `x5c` and its kin before parsing leaves the members that nobody has thought of yet.
- Reading only the members that decide which signatures a key accepts. Chosen. The library still checks the numbers, such as that a point is on its curve.

A token's header had the same fault: go-jose parses an `x5c` there too, wants `kid` to be text, and knows EdDSA under one name. It cannot check a signature without
parsing the header, so golang-jwt's signing methods now do that, and Fletch reads only `alg`, `kid` and `crit`.

**Fix.** Besides the above, numbers may be in either alphabet of base64, padded or not, with leading zeros added or dropped. Every key that a token may mean is tried, and paid for.
A fetch that yields any list of keys ends those that are not listed, even if none is left. `fletch issuer add` and the log give a reason for each key that is left out.
A key's `alg` may be in any case, and a name that no standard has restricts nothing. A token without `aud` is judged by its `client_id`, which is Cognito's form.

An empty list still counts as an issuer that is down. The manual has promised that, and a server that has lost its database is likelier than a wish to shut out all users.

**Test.** `TestASoundKeyReplacesTheOldOneHoweverItIsWritten`, `TestAWithdrawnKeyEndsThoughItsSuccessorCannotBeUsed`, `TestEveryKeyThatATokenMayMeanIsTried`, `TestATokenIsJudgedByItsSignatureAndNotByHowItIsWritten`.

**Cost.** An issuer that publishes only unusable keys now shuts its users out, where the old keys went on. A forged token without a `kid` costs up to 32 checks, each of which waits its turn at the throttle.
The stored form of a key is unchanged.
