# Bug 207: `enumerate` wrapped around at 2⁶³

State: fixed

Found by: a tester of the clients

**How it showed.** `enumerate(["a", "b"], (1 << 63) - 1)` gave its second element a negative index.

**Cause.** The interpreter counts in 64 bits.

**Fix.** A start above 2⁶² is an error. No list is long enough to overflow from below that.

**Test.** `TestEnumerateDoesNotWrapAround`.

**Cost.** Such a start is refused even where the count would have fitted.
