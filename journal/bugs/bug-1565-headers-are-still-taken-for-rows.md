# Bug 1565: an import still takes some headers for rows

State: fixed

Found by: a test of the fix of [bug 1426](bug-1426-an-import-takes-a-header-for-a-row.md) from outside

**How it shows.** Below `id,name,price`, the header `ID,Price,Name` becomes an object, and later names and prices change places. Below the title `Event,Summer Fest`, so does the header `price,event`, and prices become keys. Both end with 0.

**Cause.** A second header is known only by all the columns' names, or those of the key in their places, in the same spelling.

**Fix.** A row stops the import if it has the key's names in any places. Their case does not count if it names two columns or more.

**Test.** `TestAHeaderInAnotherCaseOrPlaceIsNoRow`.

**Cost.** If any cell of a real row is spelt like the key's only column, that column must be renamed.

**What no rule can tell.** Below `id,name`, the line `ID,Indonesia` is a country in one user's file, and the header of a table of Indonesian prices in another's. It is taken for a row.
