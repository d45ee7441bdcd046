# Bug 1627: no call can read a value of many huge numbers

State: fixed

Found by: a test of procedures from outside

**How it shows.** A `PUT` stores 256 KiB of `1e400`, or of `1.2345678901234567890123456e300`. A call that reads it runs out of steps. Lists of thirteen other kinds of element were read. It breaks PROC-5.

**Cause.** Each such number is charged for strconv's slow path: 1,500 to 2,100 steps.

**Fix.** The division that parsed subnormal numbers now parses all that are long, or near either end of the floats' range. One that is far beyond needs none. Each costs 48 steps, and up to 6.3 for each character after the 26th. A lower charge alone would have let a call overrun its time.

**Tests.** `TestACallReadsAValueOfManyHugeNumbers` reads a full value of each of nine kinds. `TestSlowFloatsAreParsedAsStrconvDoes` includes ties and their neighbours.

**Cost.** A table of 1,424 powers of ten, about 500 KB. A short number from 1e308 up, or below 1e-307, costs 48 steps, where some cost none.

**Checked from outside.** Of 1.1 million random numbers, half of them at or near ties, it took 963,000. Each result was that of exact fractions.
It differed from strconv only in numbers with over 800 digits before the point, which strconv gets wrong by powers of ten.
`big.Rat` could replace the division and its table, but takes 1.3 to 3.9 times as long, and would still need the rule for numbers far out of range. A value of `5e-324` would have to cost four times the steps.
