# Bug 276: a late `issuer add` brought a withdrawn key back after the issuer's removal

State: fixed

Found by: a reader of the fix of bug 261

**How it showed.** An `issuer add` was held up in its fetch. Meanwhile the issuer was added with newer keys, and removed. The first command then succeeded, with the withdrawn key.

**Cause.** [The fix of bug 261](bug-261-late-issuer-add-brings-a-key-back.md) compares with the issuer's record, and a removal leaves none.

**Fix.** If the name has no record, the command is refused when the list of issuers has changed since before its fetch.

**Test.** `TestARegistrationThatWasOvertakenByARemovalBringsNoKeyBack`.

**Cost.** The `issuer add` of a new name with fetched keys has to be run again if it overlaps a change of any issuer, or is sent to a proxy that has not heard of one yet.
