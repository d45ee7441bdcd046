# Bug 1021: a call that reads a large object fails at random

State: fixed

Found by: a test of procedures from outside

**How it showed.** `len` of a list of 87,000 empty dicts got a final 409 in up to half of the calls, on a busy machine.

**Cause.** Parsing had three million steps of its own, but no time for them.

**Fix.** Those steps bring time at the same rate as a call's own. What parsing does not use of it lapses.

**Test.** `TestReadingTheLargestValueHasTimeOfItsOwn`.

**Cost.** A call that parses three million steps' worth may take 200 ms, and not 50. Its caller is charged for all of that.
