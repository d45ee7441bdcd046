# Bug 286: a retried `issuer add` named keys that were not stored

State: fixed

Found by: a tester of the fix of [bug 276](bug-276-late-add-after-a-removal.md)

**How it showed.** The first attempt lost its connection, and took effect while the second was fetching newer keys. The command printed the newer keys, and the cluster had the older.

**Cause.** The leader gave the second attempt the first one's success, and the proxy answered with the keys of its own fetch.

**Fix.** The answer has the keys that the atlas has.

**Test.** `TestARegistrationWhoseOtherAttemptCameFirstNamesTheStoredKeys`.

**Cost.** None.
