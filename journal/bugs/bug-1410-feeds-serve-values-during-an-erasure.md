# Bug 1410: feeds served values after `erase` had answered

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A `revert` just after `erase` brought the key back.

**Cause.** Pages were masked only by the erasures that had been done, and keepers take a while to rewrite their files.

**Fix.** A page's changes are also masked by the erasures in its maker's atlas.

**Test.** `TestAnErasureHidesItsChangesFromItsBeginning`.
