# Bug 82: a procedure could write a list of 25,000 small dicts that none could read

State: fixed

Found by: the review at 52a7f88

**How it showed.** After `o.value = [{"s": 0}] * 25000`, which is 200 kB, each call that read the object ran out of steps.

**Cause.** A dict takes half a kilobyte, and so 40 steps, though its JSON may have 8 bytes. The price is fair, and the limit was too low for what a value may hold.

**Fix.** A call has 3,000,000 further steps, which serve only to parse its objects. That is enough for the largest value of nothing but empty dicts. The limit of 50 ms still
holds, and so does what it must stop: a value made to be slow, of thousands of colliding names or of very long floats. For short ones see [bug 147](bug-147-tiny-floats.md).

**Tests.** `TestAProcedureCanReadAListOfSmallDicts` on real processes, `TestTheLargestValueOfEachShapeCanBeReadAndChanged`, `TestTheStepsForReadingAreBoundedAndServeNothingElse`.

**Cost.** One call can allocate about 45 MB more than before. On a busy machine the largest list of `{"s":0}` took 16 ms to read, and that of 87,381 empty dicts 31 to 50 ms, so a slower one may stop that for its time. A proxy runs one costly call at a time.

**An option that lost.** To parse a list's elements when they are used needs a list type of our own, which Starlark's builtins and comparisons would not take for one.
