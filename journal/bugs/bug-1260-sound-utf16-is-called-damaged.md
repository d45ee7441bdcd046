# Bug 1260: sound UTF-16 was refused as damaged

State: fixed

Found by: a test of the mended recoveries and restores, on real processes

**How it showed.** `fletch deploy` refused a module in UTF-16 with an emoji across byte 4,096. It came with the fix of [bug 1038](bug-1038-damaged-utf16-is-changed.md), and was never released.

**Cause.** The check passed on as many bytes as its buffer took, even half of a pair, and then began again at the other half.

**Fix.** It passes on only the whole characters that fit.

**Test.** `TestLongUTF16IsNotSplitWithinACharacter`.

**Cost.** None.
