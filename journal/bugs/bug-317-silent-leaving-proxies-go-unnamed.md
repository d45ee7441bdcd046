# Bug 317: a command that waited for leaving proxies blamed the atlas's leader

State: fixed

Found by: the fixing of [bug 271](bug-271-a-roll-of-one.md)

**How it showed.** In a story. Two regions of four died, and one of them was drained. The atlas had a leader, but a new token timed out with "the atlas's leader did not answer in time". Nothing said that it had taken effect, or whom to start or remove.

**Cause.** The atlas never calls a leaving proxy down, so those counted as answering, and the rest seemed to be most of the roll.

**Fix.** For these words, a leaving proxy counts as one that may be silent, and is named as such.

**Test.** `TestACommandThatWaitsForLeavingProxiesNamesThem`.

**Cost.** A leaving proxy that still runs may be named too.
