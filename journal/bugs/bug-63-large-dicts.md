# Bug 63: a procedure could not read a dict of 11,000 keys

State: fixed

Found by: the review at 52a7f88

**How it showed.** A value of 99 kB ended every call that read it with "the limit of 1000000 steps is used up".

**Cause.** Every dict was priced as if all its keys were in one chain, which is quadratic.

**Fix.** The census of [bug 20](bug-20-colliding-names.md) also counts a call's keys by the low seven bits of their hashes. In a dict of over 416 keys no chain is longer than the
fullest of those classes. So honest strings and integers pay about 11 steps for a lookup, whatever the dict's size, and only keys that do share a chain pay more.
A dict whose keys are tuples or floats, which no object can hold, is priced as before.

**Tests.** `TestAProcedureCanReadADictOfElevenThousandSeats`, `TestADictOfElevenThousandSeatsCanBeBuiltCopiedAndChanged`, `TestTheLargestValueOfEachShapeCanBeReadAndChanged`, `TestKeysThatShareAChainPayForIt`.

**Cost.** None beyond bug 20's. It relies on how Starlark sizes and hashes a dict, which `TestNoStatementCostsFarMoreThanItPays` tries with hostile keys.

**An attempt that failed.** To measure the chains of a dict as it was parsed let a call read it, but not copy it, build one, or assign to each key.
