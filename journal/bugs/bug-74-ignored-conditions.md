# Bug 74: a txn or a call ignored `If-Match`, and wrote

State: fixed

Found by: the review at 52a7f88

**How it showed.** With a key at version 1, a call and a txn with `IfVersion(99)` both changed it. So did a txn with `If-None-Match: *`.

**Cause.** Only the put and the delete of one object read those headers.

**Fix.** One check before every handler answers 400 to either header on any other write, an admin's included, and to `If-Unmodified-Since` on all. That covers every client, so Go's `IfVersion` keeps its type.

**Tests.** `TestAFalseConditionStopsEveryKindOfWrite`, `TestAConditionThatARouteCannotHonourIsRefused`.

**Cost.** Up to three more looks at a write's headers. Not measured.
