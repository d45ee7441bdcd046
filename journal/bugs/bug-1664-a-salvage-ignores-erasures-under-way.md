# Bug 1664: a salvage brought back a value that was being erased

State: fixed

Found by: a review of the code

**How it showed.** The best replica of a shelf lacks a key's delete, and the cluster is lost before any proxy has done that key's erasure. The salvage had the value.

**Cause.** It went only by the folders' ledgers, which have the erasures that are done.

**Fix.** It also goes by those in the newest atlas, as a recovery does.

**Test.** `TestASalvageHasNoValueThatIsBeingErased`.

**Cost.** None.
