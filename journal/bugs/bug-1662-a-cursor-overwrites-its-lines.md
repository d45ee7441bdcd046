# Bug 1662: `--to o.new --cursor-file o` lost the lines

State: fixed

Found by: a review of the code

**How it showed.** The follower succeeded, and there was no `o.new`.

**Cause.** A cursor is written to its name and `.new`, and then renamed.

**Fix.** The follower refuses an output that is either of those files, also if that is its standard output.

**Test.** `TestACursorMayNotOverwriteItsLines`.

**Cost.** None.
