# Bug 73: a procedure that changed one field rounded the object's other decimals

State: fixed

Found by: the review at 52a7f88

**How it showed.** After `value["visits"] += 1`, another field's `12345678901234567.89` was `12345678901234568.0`, and `1e-400` was `0.0`.

**Cause.** A number with a fraction is parsed into a 64-bit float, and a changed value is written anew as a whole.

**Fix.** A call remembers the text of each number that its float would not give back, and writes that text wherever the number has gone: in its place, elsewhere in a list,
in a copy, in another object or in the result. It knows the number by the address of its float, which moving keeps and arithmetic does not (`procedure/decimals.go`).
So `1.50` stays `1.50` too. What may still differ means the same in JSON: a string's escapes, and the integer `-0`, which becomes `0`.

**Tests.** `TestAProcedureThatChangesOneFieldRoundsNoOther` on real processes, `TestANumberKeepsItsDigitsWhereverItIsMoved`.

**Cost.** Each float that is parsed is also printed once. The time was not measured. It relies on how Go lays out an interface, which the second test pins.

**An attempt that failed.** To remember a number by its place rounded it after `pop(0)` or `dict(value)`, and could give it the digits of a neighbour with the same float.
