# Bug 1303: one caller takes everybody's turns for a stranded shelf

State: open

Found by: a review of admission

**How it shows.** A caller who is refused for a stranded shelf is asked back at once. After another has asked 1,000 times a second for 10 s, she is sent away for 9 s.

**Cause.** `strandedRefusal` gives every turn as if to one caller, so the fix of [bug 1160](bug-1160-one-caller-takes-all-turns.md) does not reach it.

**Options.** Tell it the request's caller. That has not been tried.

**Test.** `TestAFloodOfAStrandedShelfSendsNoOtherCallerFarAway` is expected to fail.
