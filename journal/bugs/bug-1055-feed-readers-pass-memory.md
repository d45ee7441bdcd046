# Bug 1055: consumers that catch up take a proxy past its memory

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** 200 consumers kept asking for pages of a backlog. A proxy with 512 MiB reached 598.

**Cause.** A page gave its room back before it was encoded, and its answer was counted only afterwards. Growing the records and the JSON in steps also left several times their size as garbage.

**Fix.** A page keeps its room until it is encoded. Its JSON is measured first, gets its room among the answers, and is then made in one piece. A large batch of records is too.
The room for pages is 32 MiB, where it was 64.

**A fix that failed.** Counting alone reached 501 MiB with usual pages, but 518 and 534 with the largest. With batches made in one piece, the largest reach 479. A proxy that only supplies the records reaches 450.

**Tests.** `TestAPageKeepsItsRoomUntilItIsReleased` and `TestAPageIsEncodedInTheRoomThatItWasGiven`. No test measures the garbage.

**Cost.** A page is encoded twice, and one token has at most four usual pages made at once. Those 200 consumers got 405 pages in 40 s, and 875 before, each in one run on a busy machine.
