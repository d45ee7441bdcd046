# Bug 1180: a follower cuts a file that is not its own

State: fixed

Found by: a search for the mistake of bug 1001

**How it showed.** With an old cursor file, `feed follow --to FILE` cut whatever file had that name to the cursor's length.

**Cause.** Anything beyond that length was taken for a page that a crash had left.

**Fix.** The cursor file has the first 256 bytes of its file, saved before they are written. A file that begins otherwise is refused.

**Test.** `TestAFollowerCutsOnlyItsOwnFile`.

**Cost.** One more sync for a file's first page. A page's lines are held in memory before they are written.
