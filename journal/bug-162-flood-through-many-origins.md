# Bug 162: a flood through many proxies holds up another caller

Known issue: If one caller's calls, each just too cheap to count as costly, reach a holder through many proxies at once, another caller who comes through a further proxy waits behind all of them. Answers stay right.

State: open

Found by: the review at 52a7f88

**How it showed.** All 400 calls of a flood ran before one write of another caller. [The guarantees](../docs/guarantees.md#costly-calls) admitted that, but [equal shares](../docs/overload.md) are promised without this exception.

**Cause.** An origin's window lets only a few of them through, but each origin has its own. The holder's work queue takes nothing once a round is full, and keeps the order of arrival.

**Test.** `TestAnotherCallerPassesAFloodThroughManyOrigins` is expected to fail. It had twice been taken out while it failed.

**What is left to try.** The work queue could take turns by caller. The fix of [bug 52](bug-52-one-queue-of-turns.md) does not reach it.
