# Bug 1565: an import still takes some headers for rows

State: open

Found by: a test of the fix of [bug 1426](bug-1426-an-import-takes-a-header-for-a-row.md) from outside

**How it shows.** Below `id,name,price`, the header `ID,Price,Name` becomes an object, and later names and prices change places. Below the title `Event,Summer Fest`, so does the header `price,event`, and prices become keys. Both end with 0.

**Cause.** A second header is known only by all the columns' names, or those of the key in their places, in the same spelling.

**Options.** None was tried. All the names together could be compared whatever their case. The key's name in any place would refuse more real rows.

**Test.** `TestAHeaderInAnotherCaseOrPlaceIsNoRow` is expected to fail.
