# Bug 145: an imported follow-up beyond the year 9999 broke the listing

State: fixed

Found by: a tester of the operators' tools

**How it showed.** After such an import `fletch follow-ups list` failed, and so the follow-up could not be dropped with the command either.

**Cause.** An ID's date goes to the year 10889, and JSON times end with 9999.

**Fix.** A line whose follow-up is due or retried later than that is refused, before anything is restored.

**Tests.** `TestAnImportWithADateThatCannotBeListedIsRefused`.

**Cost.** None.
