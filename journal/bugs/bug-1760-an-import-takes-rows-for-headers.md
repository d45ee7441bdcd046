# Bug 1760: an import took plain rows for headers

State: fixed

Found by: a test of the fix of [bug 1565](bug-1565-headers-are-still-taken-for-rows.md) from outside

**How it showed.** With `--key 'user/{email}'`, the row `bo:40example.com,email` below `email,contact_by` stopped the import, even with `--skip-bad`. So did `A1,seat` below `seat,kind`. 4fe11fcb takes both files.

**Cause.** That fix took every row for a header that had the name of the key's column in any cell.

**Fix.** A row is no header if a cell of its key is an address for mail, or has as many digits as letters, unless that cell names a column.

**Test.** `TestARowWithAPlainKeyMayNameColumns`.

**Cost.** Below the title `Id,Summer Fest`, the header `2027,id` is taken for a row, as in 4fe11fcb. It has the form of `7,id` below `Id,Proof`.

**What no rule can tell.** `Name,Sort by` above `ann,name` has the form of the title `Event,Summer Fest` above the header `price,event`. Both stop the import, which says how to go on.
