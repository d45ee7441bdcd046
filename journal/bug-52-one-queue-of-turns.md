# Bug 52: a flood of one holder pushed back the turns of those who were refused for another

State: fixed
Found by: the review at 52a7f88

**How it showed.** Alone, a caller was asked back within 0.9 s. Beside a flood of another holder it was 52 s, which is longer than a client waits.

**Cause.** A proxy had one queue of turns for each priority, whatever the holder.

**Fix.** Each window has its own, and those in use share the pace. She is now asked back within 2 s.

**Test.** `TestAFloodOfOneHolderTakesNoTurnsFromACallerOfAnother`.

**Cost.** None known.

The review had a second test, in which a caller had to pass 400 costly calls that reach the holder from many other proxies. It was not taken over. It is about costly calls and not about turns,
and [the guarantees](../docs/guarantees.md) have always said that she waits in that case.
