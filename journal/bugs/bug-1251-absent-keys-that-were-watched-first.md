# Bug 1251: absent keys that were watched first starved a later watch

State: fixed

Found by: a test of the fixes for clocks and clients, on real processes

**How it showed.** [Bug 1017](bug-1017-absent-keys-starve-another-watch.md) in the other order: a page's first watch had 60 absent keys. Its third was stale for 22 s of 35.

**Cause.** The first two watches get no trial, so one with absent keys sat in a group that others joined.

**Fix.** A watch leaves a stream that has others' keys as soon as it knows of an absent key of its own, and makes the others begin anew.

**Test.** "part from absent keys that were watched first" in `shared.test.ts`.

**Cost.** Deleting a watched key can cost two new streams.
