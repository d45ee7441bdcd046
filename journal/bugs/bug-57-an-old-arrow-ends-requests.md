# Bug 57: an old arrow to a stranded shelf ended every slow request for a healthy object

State: fixed
Found by: the review at 52a7f88

**How it showed.** A read whose answer took a second was refused after 0.7 s. The late answer was dropped, so the arrow was never mended, and ten tries of a write failed alike.

**Cause.** The first warning of a stranded shelf cut the deadline, though only an arrow had led there.

**Fix.** Such a warning only sends the request by way of its bucket. A second one, from durable records, ends it.

**Tests.** `TestASlowReadOfAHealthyObjectFinishesDespiteAnOldArrow` and `TestASlowWriteOfAHealthyObjectFinishesDespiteAnOldArrow`.

**Cost.** A request for an object that really is stranded ends a trip to its bucket later. `Stranded` has a new field.

A want can follow an old arrow too, and its warning is believed at once. No test has shown harm from that: its operation's origin reads doubtful objects first, and sends their true places along.
