# Bug 162: a flood through many proxies held up another caller

State: fixed

Found by: the review at 52a7f88

**How it showed.** All 400 calls of a flood, each just too cheap to count as costly, ran before one write of another caller. [Equal shares](../../docs/overload.md) are promised without this exception.

**Cause.** An origin's window lets only a few of them through, but each origin has its own. A full round goes into overtime, in which each caller has 1 ms.
But the holder's work queue asked only whether the round was full, and not for whom, so nothing that waited there got any overtime.

**Fix.** If several callers wait, it asks for each waiting operation's caller. Those with time left pass the others, but none of a higher priority. A round takes no more operations than before.
Reads have the lowest priority, and wait as they did.

**Tests.** `TestAnotherCallerPassesAFloodThroughManyOrigins`, which had twice been taken out while it failed, and `TestOtherCallersPassAFloodUnlessTheirPriorityIsLower`.

**Cost.** A round that runs out of time while several callers wait can last 30 ms and not 20. It also goes over the queue.

**A first attempt** gave the overtime to a lone caller too. That helped nobody, and `TestARushIsRationedAndWhatIsRefusedDoesNotRun` then saw no refusal: its seed has only 8.
