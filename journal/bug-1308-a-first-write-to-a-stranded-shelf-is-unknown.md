# Bug 1308: a first write to a stranded shelf gets 504, and not 503

State: open

Found by: a review of the known limits

**How it shows.** An object moves to a shelf that is then stranded. A write from a proxy that has not heard of the move ends as unknown. Its next try is refused.

**Cause.** The write has left before its origin can know better, and a copy may yet reach the shelf.

**Options.** Every write could read first while any shelf is stranded. [Bug 43](bug-43-a-stranded-shelf-stops-others.md) has the price of that.

**Test.** `TestTheFirstWriteAlongAnOldArrowToAStrandedObjectIsRefused` is expected to fail.
