# Bug 171: extreme slices and indexes of a range were wrong

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** `range(0, 1 << 62, 1 << 61)[::8]` was an internal error, `range(0, (1 << 63) - 1, 1 << 62)[:]` was empty, and `range(1 << 40)[1 << 35]` was "out of range".

**Cause.** The interpreter works out a slice's length from ends that overflow, and takes only indexes of 32 bits.

**Fix.** Procedures get a range of Fletch's own, which works out the length from the indexes. It also took over the special case for `in`.
The bounds and the step of any slice, of a list too, still have 32 bits in Starlark. A larger one is an error, and never a wrong value.

**Tests.** `TestIndexesAndSlicesOfARangeAreExact`.

**Cost.** One more small allocation for each range; its time was not measured. An empty slice prints with equal ends.
