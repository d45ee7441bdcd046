# Bug 1140: an issuer could not withdraw its last key

State: fixed

Found by: a review of what bugs 360 and 370 had left

**How it showed.** An issuer published `{"keys":[]}`, or one new key without a set around it. Tokens that the old key had signed were still accepted, for ever.

**Cause.** We took both for an issuer that is down, since a lost database seemed likelier than a wish to shut out all users. But deleting a leaked key is just what an issuer does first.

**Fix.** An empty list, a null in its place, and a key by itself each end the keys that they lack. If the issuer publishes a key again, the next token that needs it has it fetched.

**What is left.** An error, or a page that is not about keys, changes nothing. A gateway gives the same answer while the issuer behind it is down, and known keys must outlive that. No proxy can tell the two apart. The fetch counts as failed, for the alert.

**Test.** `TestAnyDocumentOfKeysEndsThoseThatItLacks`. It replaces a test that demanded the old behaviour.

**Cost.** An issuer that publishes an empty list by mistake shuts its users out until it is mended.
