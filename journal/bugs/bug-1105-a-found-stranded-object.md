# Bug 1105: a call that finds a stranded object is never refused

State: fixed

Found by: a test of the core from outside

**How it showed.** 24 of 24 such calls got 504. With the key named, all got 503.

**Cause.** The origin read the objects that were in doubt before it let an operation leave, but only the named ones.

**Fix.** A holder hands a call back to its origin if it lacks a found object that may be stranded. The origin reads that object. If it cannot, it has the holder commit a refusal, as it does for a full window.

**Test.** `TestACallThatFindsAStrandedObjectIsRefused`.

**Cost.** While some shelf is stranded, such a call takes up to two more round trips. For one that comes upon the stranded object only after it has fetched another, see [bug 1290](bug-1290-a-stranded-object-found-late.md).
