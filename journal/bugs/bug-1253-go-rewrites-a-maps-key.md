# Bug 1253: the Go client still rewrote invalid UTF-8 in some maps' keys

State: fixed

Found by: a test of the fixes for clocks and clients, on real processes

**How it showed.** A key in Latin-1 was stored with U+FFFD, if its type was a string with `MarshalText` or `MarshalJSON`.

**Cause.** `encoding/json` ignores those methods for such a key. The check of bug 1036 believed them.

**Fix.** The check takes the key as it is.

**Test.** `TestTextThatIsNotUTF8IsNeverRewritten`.

**Cost.** None.
