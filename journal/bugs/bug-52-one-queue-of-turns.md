# Bug 52: a flood of one holder pushed back the turns of those who were refused for another

State: fixed
Found by: the review at 52a7f88

**How it showed.** Alone, a caller was asked back within 0.9 s. Beside a flood of another holder it was 52 s, which is longer than a client waits.

**Cause.** A proxy had one queue of turns for each priority, whatever the holder.

**Fix.** Each window has its own, and those in use share the pace. She is now asked back within 2 s.

**Test.** `TestAFloodOfOneHolderTakesNoTurnsFromACallerOfAnother`.

**Cost.** None known.

A flood that reaches one holder through many proxies held up other callers too: [bug 162](bug-162-flood-through-many-origins.md).
