# Bug 1407: a key that was used again held up all erasures while it moved

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A key was written from all proxies after its erasure had begun. That erasure never ended, nor did any later one.

**Cause.** An erasure waited for every parcel with its key, whatever the version.

**Fix.** A parcel's object counts as any other does, by its version.

**Test.** `TestAnErasureWaitsForAllThatMayHaveTheValue`.
