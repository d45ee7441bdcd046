# Bug 248: a relay withheld new states from a subscriber that had just come back

State: fixed

Found by: `TestAFastClockUpstreamMakesNoCopyLookNewer`, after a change of timing

**How it showed.** A subscription lapsed and began again. Its watchers got two states, and then none for a second, until their proxy read for itself.

**Cause.** The last fix of [bug 161](bug-161-late-stale-after-a-freeze.md). A relay left out a state that it could not date by one of the subscriber's stamps. A newer copy can rest on an older request than the one before it.

**Fix.** Such a state goes without a date. The subscriber takes it as a later version of its copy, whose age stays as it was.

**Test.** The same.

**Cost.** Format: a published state has one more field.
