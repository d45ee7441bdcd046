# Values of the shortcut's own

**The problem.** With guest calls, procedures are three quarters of what a hot holder does, and all that limits one block. A call took 24 to 33 µs there.
A user's 50 callers got 48 changes a second out of a dict of 200 KB.

## Where a call's time went
A profile of the shop's hold and checkouts, by [the first shortcut](the-shortcut.md), was flat:

| | Share |
|---|---|
| reading the objects' JSON into the interpreter's dicts | 14% |
| writing it again | 13% |
| emptying the pooled dicts, of 500 bytes each | 5% |
| allocation, mostly of boxes for strings, and the collector | 25% |
| the rest: closures, hooks, hashing, and operators on interfaces | 43% |

## The options
| | |
|---|---|
| keep hot values decoded | **Not built.** It saves only the reading, and only of the hot objects: under 10% of a call. A decoded value would have to follow its chain from one processor to another, be copied before a call that may be rejected, and cost the same steps as if it had been read |
| pool strings and lists too | the interpreter's values are interfaces, and a string in one is always a box on the heap |
| **values of our own** | chosen. It removes most of every row but the first, and makes that one cheap |

A value is one word without a pointer: a small integer, or a place in a heap that each call reuses. A string is a part of the JSON that it came in, so reading copies
the text once and makes no strings. A list or a dict remembers its JSON until it or a member is changed, and is then written by one copy. Starlark forbids recursion,
so every variable has one address for good, and an operand that is a variable or a constant needs no call.

Only the commonest operators and methods are written again. For any other the operands cross a *bridge*: copies go to the interpreter's own function, and
the result comes back, with each copy replaced by its original. So all that was fast stays off the interpreter, and there is still one definition of `sorted` or `%`.

Nothing outlives a call. So no result and no price can depend on a cache, and the differential test checks that too.

## What it gains
Old and new in turn, three times each, on three cores of a busy machine, where all takes about twice as long as on a quiet one. These are the medians of `go test -bench . ./internal/core/procedure`.

| | µs before | after | Allocations before | after | Steps before | after |
|---|---|---|---|---|---|---|
| the lab's shop: hold | 27.1 | 8.7 | 106 | 18 | 2,004 | 1,420 |
| its checkout | 16.8 | 7.2 | 58 | 9 | 1,555 | 909 |
| the storefront: hold | 94 | 17.8 | 643 | 41 | 4,275 | 4,764 |
| its checkout | 27.8 | 7.6 | 143 | 35 | 1,440 | 1,088 |
| the tutorial: hold | 31.2 | 13.6 | 64 | 34 | 1,777 | 1,358 |
| its checkout | 17.1 | 12.0 | 94 | 73 | 1,178 | 970 |
| one change in 189 KB | 8,955 | 909 | 20,586 | 3 | 398,770 | 73,746 |

Two changes came from looking at those programs, and serve any: functions with `*args`, and `ctx.later` without the bridge. In single runs the first took the storefront's checkout from 33 to 14 µs,
and the second, with smaller ones, to 8. The tutorial's checkout gains least, since `sum`, `%`, `ctx.need` and its signature all cross the bridge.

| On real processes | Before | After |
|---|---|---|
| a call's part of a write at a full holder, with guests | 24 to 33 µs, by an earlier study | 15 µs, by one profile |
| 50 callers who change one value of 189 KB, on three shared cores, one run each | 48 a second | 312 |
| the same with 2 KB | 1,234 | 2,019 |

**Without guests a holder gains next to nothing.** Its helper already ran the procedures, and the core's thread is what fills ([batches](batches.md)).

## What it costs
- **Most calls take a fifth to two fifths fewer steps,** since a dict no longer pays for 500 bytes. Reading a large value pays a fifth. The limit of a million is still the interpreter's.
- A call that the shortcut gives up may now waste 120,000 steps, not 20,000. That is what one change to a value of the largest size needs.
- `getattr`, a method that is kept in a variable, a float or a tuple as a key, and JSON that repeats a key or is 64 levels deep are now left to the interpreter. Functions with `*args` no longer are.
- The shortcut has grown from 1,100 lines to 2,300.

## What went wrong
- **A secret hash made the shortcut better than the interpreter.** Arguments whose names collide ran out of steps there, and succeeded here. The shortcut now uses the same predictable
  hash for short keys, and pays for long searches. It so gives up on such keys, and the interpreter decides.
- **A turn of a loop was a step cheaper than the interpreter's,** as once before. It had not shown, since longer loops left the shortcut. A story of fairness failed.
- **The storefront had never used the shortcut,** because one of its helpers takes `*kinds`. Nothing tells an author so.

## What stands in the way
A checkout is about 900 nodes of syntax, and its profile is flat again: no function has over 6%. Reading JSON is 14%, writing it 10%, and allocating the results 10%.
The floor is code without a call for each node, perhaps a third of this. That needs a compiler to machine code, or types that are known beforehand.

One change to a value of 200 KB spends three quarters of its time on reading. It is still *costly*, and so has a quarter of the thread. Keeping just such values decoded
might make it three times faster again. But the price of a call would then depend on which processor had run the last, unless each were charged for a reading that it did not do.
