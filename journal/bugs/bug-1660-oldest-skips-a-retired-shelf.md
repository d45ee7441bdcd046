# Bug 1660: a start from `oldest` skipped a shelf that had just retired

State: fixed

Found by: a review of the feeds' code. It has not been seen on real processes

**How it showed.** A shelf retires, and its voters go silent before its successor's have its changes. A consumer that starts from `oldest` then gets neither those nor a gap.

**Cause.** The word of most keepers was enough to place a start, though a retired shelf's keepers are new to its stream.

**Fix.** While most of its last voters are awaited, the stream is read from its first record.

**Test.** `TestAStartFromTheOldestWaitsForARetiredShelfsSilentVoters`.

**Cost.** Such a start gets a `dropped` gap if the shelf's first changes have expired.
