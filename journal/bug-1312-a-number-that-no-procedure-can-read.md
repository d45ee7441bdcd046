# Bug 1312: a write stores a number that no procedure can read

State: open

Found by: a test of procedures from outside

**How it shows.** `PUT` takes `{"a":1e400}`. Every call that reads that value then fails with "out of range".

**Cause.** A write checks a value's size and depth, but not its numbers. A procedure needs each to fit a 64-bit float.

**Options.** Writes could refuse it, which breaks programs that only store and get such numbers. Or a procedure could carry it along, and fail only if it computes with it.

**Test.** `TestAProcedureCanReadAnyFloatThatAPutTakes` is expected to fail.
