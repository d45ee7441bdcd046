# Bug 1627: no call can read a value of many huge numbers

State: fixed

Found by: a test of procedures from outside

**How it shows.** A `PUT` stores 256 KiB of `1e400`, or of `1.2345678901234567890123456e300`. A call that reads it runs out of steps. Lists of thirteen other kinds of element were read. It breaks PROC-5.

**Cause.** Each such number is charged for strconv's slow path: 1,500 to 2,100 steps.

**Fix.** The division that parsed subnormal numbers now parses all that are long, or near either end of the floats' range. One that is far beyond needs none. Each costs 48 steps, and up to 6.3 for each character after the 26th. A lower charge alone would have let a call overrun its time.

**Tests.** `TestACallReadsAValueOfManyHugeNumbers` reads a full value of each of nine kinds. `TestSlowFloatsAreParsedAsStrconvDoes` includes ties and their neighbours.

**Cost.** A table of 1,424 powers of ten, about 500 KB. A short number from 1e308 up, or below 1e-307, costs 48 steps, where some cost none.
