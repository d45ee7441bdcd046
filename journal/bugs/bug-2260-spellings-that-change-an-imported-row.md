# Bug 2260: some spellings change an imported row without a word

State: fixed

Found by: a separate check of [bug 2164](bug-2164-an-import-drops-or-changes-rows.md)'s fix, with about 50 small files

**How it showed.** Each of these ended with 0.

| Input | Gave | Cause | Now |
|---|---|---|---|
| `7.0`, with `--key 'k/{id}' --type ID=number` | `k/7.0` | the key looked its type up by its own spelling | `k/7` |
| `--type n=number,N=text` | a number | the last spelling won | it is refused |
| `1.234E+3`, with `--decimal ,` | `1234E+3` | the point was taken to group thousands | it is bad, since a number with an exponent has no groups |
| `\r\n` in a cell, where lines end in `\r` | two line breaks | each `\r` became `\n` | one |
| `1,a\r2,`, where the header ends in `\n` | one object for two rows | an empty cell too many is allowed | it is bad |

**Test.** `TestNoSpellingChangesARowWithoutAWord`.

**Cost.** Two things still pass, since they cannot be told from right input. Under commas or semicolons, rows between two stray quotes are one valid cell. And a line that mixes UTF-8 with the named encoding is valid in that encoding.
