# Bug 1426: an import took a header for a row

State: fixed

Found by: a test of imports from outside

**How it showed.** The title `Event,Summer Fest` was taken for the header, so prices went into the field `Summer Fest`. In joined files whose columns had another order, names and prices changed places. Both ended with 0.

**Cause.** The first line with the key's columns is the header, and only its equals were known as such.

**Fix.** A row with all the columns' names, or with those of the key in their places, stops the import. A repeated header may differ in empty cells at its end.

**Test.** `TestWhatWouldBeMisreadIsNamed`.

**Cost.** If a real row's key is its own column's name, that column must be renamed.
