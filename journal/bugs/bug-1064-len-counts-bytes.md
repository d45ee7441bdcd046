# Bug 1064: `len` counts bytes, though it is "as in Python"

State: fixed

Found by: a test of an application engineer's work

**How it showed.** `len("大阪ドーム")` was 15.

**Cause.** The manual misdescribed Starlark, whose strings are bytes.

**Fix.** The manual says so, and how to get characters. Counting characters would change what deployed procedures compute.

**Test.** `TestAStringIsBytesAndHasCharacters` pins what the manual now says. It passed before too.

**Cost.** None.
