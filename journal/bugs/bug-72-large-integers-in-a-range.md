# Bug 72: no integer beyond 32 bits was ever in a range

State: fixed

Found by: the review at 52a7f88

**How it showed.** `ctx.now in range(opens, closes)` was always false. Also, `2.5 in range(5)` was true, and a range that spans 2⁶³ or more had a wrong length.

**Cause.** Starlark's test for membership cuts a float to an integer, and gives up beyond 32 bits. It computes a length in 64 bits, unchecked.

**Fix.** `procedure/ranges.go` works out membership itself. A range that is too wide is an error.

**Tests.** `TestARangeHasItsLargeIntegers` on real processes, `TestARangeHasExactlyItsElements`.

**Cost.** None.
