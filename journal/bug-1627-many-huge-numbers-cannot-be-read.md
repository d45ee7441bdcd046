# Bug 1627: no call can read a value of many huge numbers

State: open

Found by: a test of procedures from outside

**How it shows.** A `PUT` stores 256 KiB of `1e400`, or of `1.2345678901234567890123456e300`. A call that reads it runs out of steps. Lists of thirteen other kinds of element were read. It breaks PROC-5.

**Cause.** Each such number is charged for strconv's slow path: 1,500 to 2,100 steps.

**Fix.** None was tried. A lower charge would let a call overrun its time, so it takes a faster parser for those numbers.

**Test.** `TestACallReadsAValueOfManyHugeNumbers` is expected to fail.
