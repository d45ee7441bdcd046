# Bug 58: a chosen ID made each lookup decode a second's receipts

State: fixed
Found by: the review at 52a7f88

**How it showed.** In a unit test, one lookup decoded a million receipts, for 121 ms on the core's thread.

**Cause.** The archive's index went by a digest into which the ID was XORed, so a service could make collisions. A lookup then read on to the end of that second.

**Fix.** The digest is SHA-256, and a collision takes the next free slot.

**Test.** `TestNoChoiceOfIDMakesALookupReadAWholeArchive`.

**Cost.** A SHA-256 for each receipt of a second that is looked into, not measured. The index is not stored.
