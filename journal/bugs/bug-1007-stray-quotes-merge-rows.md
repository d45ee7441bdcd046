# Bug 1007: two stray quotes in a file with tabs merge rows

State: fixed

Found by: a test of feeds and imports from outside

**How it showed.** One cell began with a quote, and a later one ended in an inch mark. Four rows gave two objects, one with another row's price, and the command ended with 0.

**Cause.** CSV's quoting applies to every separator, and many programs write tabs with no quoting.

**Fix.** With tabs or bars, a quoted cell that has a line break and a row's worth of separators stops the import, which names the line. Ignoring quotes there would misread what spreadsheets save.

**Test.** `TestStrayQuotesMergeNoRows`.

**What no reader can tell.** With commas or semicolons, which programs always quote, `1;"Live` and `2;Vinyl 12"` on two lines are byte for byte what a spreadsheet saves for one cell with a line break. So they are read as that. The same holds with tabs if the cell has no separator, and its row no more cells than the header.

**Cost.** A file that really has such a cell must be saved with commas.
