# Bug 229: a confirmation of `recover` that was typed late held for another outage

State: fixed

Found by: a reading of the operator's commands

**How it showed.** In a test of the command. It named the atlas's version from after its question. So a question that stood open while the shelf came back, served and was stranded again gave the shelf up in that later outage.

**Cause.** The client read [`since`](bug-209-late-removal.md) anew for each request.

**Fix.** The command reads it once, before it asks, and sends that for every shelf.

**Test.** `TestAConfirmationHoldsForTheOutageThatItWasAskedAbout`.

**Cost.** The Go client has `AtlasVersion` and `RecoverSince`. If the atlas elects a leader while the question is open, the command [must be run again](bug-228-late-recovery-of-a-shelf-that-served.md).
