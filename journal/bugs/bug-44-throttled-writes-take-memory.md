# Bug 44: writes that waited for the throttle were not counted

State: fixed
Found by: the review at 52a7f88

**How it showed.** In a rush of writes of 32,000 bytes, a holder kept 7,774 waiting, with 237 MiB of values.

**Cause.** The throttle begins near 4 KiB, and a throttled write leaves its origin's window. But the bound on waiting bytes counted only requests over 32 KiB.

**Fix.** Every throttled waiter counts. Beyond 16 MiB it gets 429.

**Test.** `TestWritesThatWaitForTheThrottleTakeBoundedMemory`, in simulation.

**Cost.** Such writes are refused sooner. Each refusal is stored, so clients that ignore `Retry-After` add to the holder's data: 31 MiB against 4 in the test. The limits on memory apply to that.
