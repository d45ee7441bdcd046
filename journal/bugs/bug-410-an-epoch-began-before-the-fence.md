# Bug 410: an epoch began before the fence was closed, and an ID could run twice

State: fixed

Found by: reading, after three fresh seeds of the recovery had refused a new ID

**How it showed.** The seeds showed something milder. An ID of the new epoch got 410, because its object had receipts of such dates in a lost shelf's archive. To skip that archive, we had to argue that no such ID's receipt can be on a lost shelf. That was false.
In a story, a call of the new epoch ran on a live shelf. Its first object then went, by way of a shelf with an old atlas, to the lost one, which was only cut off. The recovery revived the object without the receipt, and shut out only earlier epochs.

**Cause.** The epoch rose when a shelf was given up. The argument showed that the lost shelf *runs* no ID of that epoch, and forgot that receipts travel. No random seed had found it. It was never released.

**Fix.** The epoch rises when the recovery is published, which is long after every live shelf has fenced the lost ones. An ID of the current epoch now also skips the archives of recovered shelves.

**Tests.** `TestAnIDThatRanWhileTheFenceWasClosingDoesNotRunAgain`, `TestANewIDRunsAtOnceOnAnObjectWhoseArchiveWasLost`.

**Cost.** An ID that was made during a recovery gets 410 on recovered keys. A client learns the new epoch from its next answer. Fletch's clients at first replaced a young ID by themselves, which was [bug 356](bug-356-an-id-renewed-by-the-clock.md).
