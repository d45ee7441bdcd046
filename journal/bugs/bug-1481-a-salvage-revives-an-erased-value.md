# Bug 1481: a salvage revived an erased value

State: fixed

Found by: a review of the fixes of erasure

**How it showed.** If a shelf's best replica was in a folder from before an erasure, the salvage had the value, though another folder knew of the erasure.

**Cause.** A salvage did not read the folders' ledgers of erasures.

**Fix.** It leaves out a value whose folder has missed an erasure that any other knows to be done, and names the key as lost. If no folder knows, nothing can tell.

**Test.** `TestASalvageRevivesNoErasedValue`.
