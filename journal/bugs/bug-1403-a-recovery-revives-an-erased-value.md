# Bug 1403: a recovery revived a value that was being erased

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** The three voters that had a key's delete were lost during its erasure. After the recovery `erase --wait` succeeded, and a read got the value.

**Cause.** A revived object's version leaps, and so passed the erasure's.

**Fix.** A recovery revives no value that an erasure under way covers. It reports the key as lost, since that may have been used again.

**Test.** `TestARecoveryRevivesNoValueThatIsBeingErased`.
