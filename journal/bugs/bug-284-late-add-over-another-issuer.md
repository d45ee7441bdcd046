# Bug 284: a late `issuer add` in place of another issuer brought a withdrawn key back

State: fixed

Found by: a tester of the fix of [bug 276](bug-276-late-add-after-a-removal.md)

**How it showed.** An `issuer add` that gave a name to a new provider was held up in its fetch. Meanwhile that provider was added under another name, had a key withdrawn, and was removed. The first command then brought the key back, for a minute.

**Cause.** The name's record had not changed, but it was another issuer's.

**Fix.** Such a record counts as none, so any change of the list refuses the command.

**Test.** `TestALateRegistrationInPlaceOfAnotherIssuerBringsNoKeyBack`.

**Cost.** That of bug 276, also for a change of provider.
