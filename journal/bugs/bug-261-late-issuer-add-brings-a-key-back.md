# Bug 261: the late fetch of an `issuer add` brought a withdrawn key back

State: fixed

Found by: a tester of the fixes of the clients

**How it showed.** An `issuer add` was held up after its fetch, and meanwhile the cluster learnt that a key was withdrawn. When the command landed, that key's tokens acted again for a minute.

**Cause.** Only the leader's own fetches said which record they replace.

**Fix.** The command names the atlas's version from before its fetch. It is refused if the issuer has changed since, and has other keys.

**Test.** `TestARegistrationThatWasOvertakenBringsNoKeyBack`.

**Cost.** An `issuer add` that overlaps a change of the keys, or is sent to a proxy that has not heard of one yet, may have to be run again.
