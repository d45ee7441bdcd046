# Bug 1428: an import read grouped decimals as a whole number

State: fixed

Found by: a test of imports from outside

**How it showed.** `1.234 567` became 1234567.

**Cause.** The groups of one number could be set off by both a point and a space.

**Fix.** A point or a comma sets off all groups or none. That cell is now bad.

**Test.** `TestWhatWouldBeMisreadIsNamed`.

**Cost.** None.
