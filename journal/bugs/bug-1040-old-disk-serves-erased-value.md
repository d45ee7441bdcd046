# Bug 1040: one old disk served an erased value again

State: fixed

Found by: a test of damaged disks from outside

**How it showed.** After `erase --wait`, one proxy of six came back on an older copy of its folder. Its feed showed the value.

**Cause.** The atlas had dropped the erasure, since every proxy had done it once.

**Fix.** Each proxy keeps [a ledger of erasures](../erasure.md#a-ledger-of-the-erasures-that-are-done), and catches up with the others' when it starts.

**Test.** `TestADiskCatchesUpOnErasuresBeforeItsProxyMakesAPage`, `TestAGiftFromAnOldDiskBringsNoErasedValue`, and on real processes `TestAnOldDiskBringsNoErasedValueBack`.

**Cost.** See that entry.
