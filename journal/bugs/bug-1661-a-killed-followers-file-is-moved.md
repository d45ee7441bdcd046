# Bug 1661: a killed follower repeated a page if its file was moved

State: fixed

Found by: a review of the code

**How it showed.** A follower is killed within a page, and its file is moved away. The next file begins with lines that the old one has too.

**Cause.** Lines beyond the cursor are cut off at the next start. Nothing told that start that a file had gone with some.

**Fix.** The cursor's file says when a page is being written. If the file is gone then, the follower stops as at a gap, and asks for it back. It cannot go on exactly: a kill just before the write and one just after it leave the same cursor, and only the old file tells them apart.

**What lost.** A hard link would let the follower cut a moved file, but not its copy, nor what a reader has had.

**Test.** `TestAFileThatIsMovedAfterAKillWithinAPageIsAskedBack`.

**Cost.** One more sync for each page that has lines.
