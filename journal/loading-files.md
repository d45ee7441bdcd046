# Loading files, and the built-in functions that a shop lacked

## The problem
A module was one file. The shop and the library each have their own copy of the limits on a cart and of the reading of a seat map, and a user's modules would do the same.
There was also no `sum`, no `round`, no way to check a webhook's signature or to parse its body, and no way to pad a number, although listings sort as text: `%03d`, `{:03d}` and `zfill` all failed.

None of this was decided by speed, and nothing here is on the path of a call that does not use it.

## Where loaded code lives
| Option | |
|---|---|
| `load` names another deployed module | A deploy of one would change the others without a new version of theirs. A rollback would need a set of versions, and a call could run one file's new code under another's old rules |
| the command pastes the files into one | The cluster would need no change. But errors would have the wrong lines, and the files' private names would collide |
| a module has a list of files | It changes the atlas, the API, backups, three clients, and each place that compares two sources |
| **one text, with a line before each file** | Chosen. All that stores, shows, rolls back or backs up a module is unchanged, and `diff` still works on it |

The line is `-- shop.star --`, as in Go's txtar files. It is no Starlark, and a source is a bundle only if it *starts* with one. So no module of the first release can be mistaken for a bundle, even with such a line in a string.
The price is that a bundled file may not have that line at its margin, which the bundler refuses.

## What a second file could break
Each file is compiled by itself and has its own globals, but all share one meter and one set of limits. Otherwise 32 files would have 32 times the steps and functions.

- **Rules.** If a loaded file's top level could declare them, to borrow one constant from another team's module would also take over its `allow_read`. So that is an error.
- **The meter's hooks** are globals whose names no source can spell. But `load` takes its names as strings, so `load("a.star", x = "$made")` would have reached one. The compiler checks every loaded name against what the file defines.
  That also keeps the interpreter from searching for a likely spelling, which takes quadratic time.

## The built-in functions
| | Instead of | Why |
|---|---|---|
| `zfill(n, width)` | `"%03d"` or a method of strings | A new builtin must be refused until every proxy has it. A free name can be found when the module is deployed, and a format or a method only when it runs |
| `json` on the procedures' own encoder and decoder | Starlark's `json` library | That one is not metered, sorts keys, and rounds numbers. The decoder mends broken Unicode, which was harmless behind the API, so the text is first validated as the API would |
| `round` takes a half to the even neighbour | half up, as many shops do | It has Python's name, so it gives Python's answers. The tests' values came from Python |
| `hmac_sha256` | a choice of hashes | Standard Webhooks uses it, and one function has one price |

A module that defines its own `sum` or `json` keeps it, and needs no new cluster version.

`TestNoStatementCostsFarMoreThanItPays` tries each new function on every pair of its costly values. All stayed within its bounds of 300 ns and 320 bytes for each step.
