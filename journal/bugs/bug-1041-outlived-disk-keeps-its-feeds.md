# Bug 1041: a machine that joined anew on its earlier disk served an erased value

State: fixed

Found by: a test of recoveries from outside

**How it showed.** A machine rejoined empty, a key was erased, and the machine then started on its earlier disk. `fletch history` there showed the value.

**Cause.** The old proxy's store was moved to `outlived/`, but not its feeds.

**Fix.** They are moved too, and first, so that no crash leaves them to the new proxy. If somebody puts them back, [a ledger of erasures](../erasure.md#a-ledger-of-the-erasures-that-are-done) covers them.

**Test.** `TestANewProxyInheritsNoDataFromAnOutlivedDisk`.

**Cost.** The new proxy fetches its records from the others.
