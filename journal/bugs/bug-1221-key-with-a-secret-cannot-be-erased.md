# Bug 1221: a key with a token's shape in it could not be erased

State: fixed

Found by: a test of the fixes of rights and erasure

**How it showed.** `fletch erase issued/fletch_...` deleted the key, and was then refused. The feed kept the value.

**Cause.** The fix of bug 1068 refuses any command whose subject looks like a secret, and an erasure's subject is its key.

**Fix.** Such a key is erased, and left out of the log.

**Test.** `TestAKeyWithASecretInItIsErasedAndNotLogged`.

**Cost.** None.
