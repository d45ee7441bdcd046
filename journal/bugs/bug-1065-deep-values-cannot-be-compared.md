# Bug 1065: `==` is an error on values that are nested ten deep

State: fixed

Found by: a test of an application engineer's work

**How it showed.** A final 409, "comparison exceeded maximum recursion depth". `in`, `index`, `max` and `sorted` share that limit.

**Cause.** Starlark's own limit of 10 was left in place, though values may be 200 deep.

**Fix.** It follows `MaxDepth`.

**Test.** `TestTheDeepestValuesCanBeCompared`.

**Cost.** None.
