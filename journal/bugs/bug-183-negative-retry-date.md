# Bug 183: an imported follow-up with a negative date broke the listing

State: fixed

Found by: a tester of the fixes of commands

**How it showed.** After an import with `"retry_at_ms": -1000000000000000`, `fletch follow-ups list` failed, and with it `drop` and `retry`.

**Cause.** The fix of bug 145 gave that date only an upper bound.

**Fix.** A line with a negative one is refused, before anything is restored.

**Tests.** `TestAnImportWithADateThatCannotBeListedIsRefused`.

**Cost.** None.
