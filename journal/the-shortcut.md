# Running procedures without the interpreter

**The problem.** Procedures were 14% of a proxy at capacity, and are what limits a hot holder. Two thirds of a call was the interpreter itself: decoding instructions, a frame for each call,
and [the meter's hooks](metering-procedures.md), each of which is an index operation. JSON, in and out, was only a quarter.

## The options
| | |
|---|---|
| fewer hooks | [an earlier trial](core-costs.md#what-did-not) without those of literal keys gained 2 to 6% |
| lazy values in place of dicts | at most that quarter, and every built-in function would have to know them |
| a fork of the interpreter, or a whole one of our own | every error's text, every position and every price would be ours to keep right |
| **closures for the usual call, and the interpreter for all else** | chosen |

A call has no effect until it ends. So the fast way may give up whenever it likes, and never has to report an error or enforce a limit
([shortcut.go](../internal/core/procedure/shortcut.go)). It is made from the syntax that has the hooks in it already, and uses the interpreter's values and built-in functions.

## What it gains
`BenchmarkShop`, numbered seats, one run each on a busy machine. A check of the access rules, which did not change, took 0.25 µs in the first run and 0.18 in the second. So some of this is the machine.

| µs | Before | After | Allocations before | after |
|---|---|---|---|---|
| hold | 22.6 | 9.4 | 76 | 47 |
| checkout of held seats | 30.2 | 12.9 | 117 | 86 |
| checkout of two blocks | 68.1 | 22.9 | 253 | 176 |
| edit of a cart | 5.1 | 2.5 | 16 | 11 |

## What it costs
- A call that fails with an error, or passes 20,000 steps, runs twice as far as that point. So does one that uses a `lambda`, an inner function, `*args` or a slice with a step.
- A module of over 64 KiB has no shortcut.
- There are two evaluators, which must agree. A test draws 20,000 programs from a grammar, with side effects in their operands, and compares all effects.

**What went wrong.** At first a turn of a loop cost two steps here and five in the interpreter. Two stories of fairness failed, since the scheduler then took a flood's calls for cheap.
The shortcut's steps need not equal the interpreter's, but they must not be far fewer.

## Idioms
The commonest patterns later became one closure each: `x["name"]`, `key[:6] == "event/"`, `a + b + c` and a few methods. The decoder also stopped copying its input.
Old and new ran at once on one core, so both times are doubled.

| | µs before | after | Allocations before | after |
|---|---|---|---|---|
| hold | 27.7 | 23.4 | 47 | 35 |
| checkout of held seats | 36.5 | 27.7 | 86 | 53 |
| checkout outright | 36.8 | 32.0 | 99 | 62 |

Before that change, decoding values into dicts and encoding them again was two fifths of a call. Only values of our own would cut it.
