# Bug 1827: a follower cuts off what it has printed

State: fixed

Found by: a test of the connectors, on real processes

**How it showed.** A follower wrote `--to` a file, then once to standard output with the same cursor, appended to that file, and then `--to` it again. The second run's changes were gone from the file, and all three ended with 0. It breaks FEED-7.

**Cause.** The second run moved the cursor, and left the file's length beside it as it was. The third took the lines beyond that for half a page.

**Fix.** A page on standard output makes the cursor forget its file. That file is then refused, and left as it is.
A cursor that 4fe11fcb had left in that state still had the lines cut off. So a follower now cuts only a page that its cursor had announced, or the start of one line.

**Test.** `TestLinesThatStandardOutputHasAddedAreNotCutOff`, `TestLinesThatNoPageAnnouncedAreNotCutOff`.

**Cost.** After such a run the file must be moved away, and a new one begun. A page that 4fe11fcb tore must be cut by hand.
