# Signatures and types

## The problem
`call("tix.hodl", …)` compiled. Each procedure checked its own arguments, and where it did not, a shopper's typo was an error in the procedure, which raises an alert.

## Decisions
None of the alternatives was built.

| Chosen | Instead of | Because |
|---|---|---|
| types as Starlark values | JSON Schema | a declaration fits on one line, can use the module's constants, and needs no validator that the meter cannot see into |
| no unions, but for a choice of strings | unions | a check visits each part of a value once. The price is that a field which may be null is `"any"` |
| the holder checks | the origin, with a 400 | the origin's module may be older than the one that runs, and a retry of a call that has run must get its first outcome. The price is that a bad call gathers its objects and leaves a receipt |
| bad arguments are a rejection, but an error in a follow-up | one or the other | no shopper can raise the alert, and no follow-up is silently ended by a deploy |
| results and reasons are checked too | only arguments | written types that nothing enforces soon lie |
| `"int"` has 53 bits | any integer | the TypeScript client reads a larger one as a `bigint`, so `number` would be false |
| one function `call`, typed by the procedure's name | a class with a method for each | a procedure named `constructor` or a field named `from` needs no renaming, and the clients do not change |

A test gives tsc and mypy 19 wrong lines among right ones, and demands that exactly those fail.

## The cost
`BenchmarkSignature`, on a busy machine, for a call that returns its arguments, so that both are checked:

| Records of two fields | Without | With |
|---|---|---|
| 1 | 0.96 µs | 1.63 µs |
| 1,000 | 0.72 ms | 1.46 ms |

## Beside it: follow-ups by key
The console shows the follow-ups that name an object. Asking only its holder would miss those that a stub carries, which is every one of a busy object. An index by key would
cost each hold two more insertions, again at each move of its cart, for a rare question. So every shelf scans its list, with 64 bits for each entry that rule most out.
The fullest shelf, with 500,000, takes 8.8 ms (`BenchmarkSearchOfAFullShelfForAKey`). That is why it needs an admin's token, and why the console asks only when told to.
