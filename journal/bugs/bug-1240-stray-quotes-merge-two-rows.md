# Bug 1240: stray quotes still merge two rows, if the second ends in an empty cell

State: fixed

Found by: a test of other fixes from outside

**How it showed.** A quote opened a row's last cell, and an inch mark ended an earlier cell of the next. The import ended with 0, and lacked that row.

**Cause.** The fix of bug 1007 looked for a row's worth of separators inside the cell. Here some came after it, and the empty cells that they made were ignored.

**Fix.** With tabs or bars, a cell with a line break stops the import if it has any separator, or if its row has more cells than the header.

**Test.** `TestStrayQuotesMergeNoRows`.

**Cost.** More files whose cells really have line breaks must be saved with commas.
