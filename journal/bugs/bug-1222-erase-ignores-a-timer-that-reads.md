# Bug 1222: `erase` did not wait for a timer that only reads the key

State: fixed

Found by: a test of the fixes of rights and erasure

**How it showed.** A timer read a cart to learn which seats to give back. The cart was erased before it ran, and the seat stayed held.

**Cause.** The fix of bug 1032 looked only at the keys that a follow-up writes.

**Fix.** It looks at those that it reads too. A key that it will find with `ctx.need` cannot be known before it runs.

**Test.** `TestErasingACartStrandsNoSeat`.

**Cost.** `erase` waits for more timers.
