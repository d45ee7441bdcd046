# Bug 1560: a stalled import saved no progress

State: fixed

Found by: a test of the fix of [bug 1423](bug-1423-a-resumed-import-overwrites-later-writes.md) from outside

**How it showed.** One row of 300 stalled, and the others ended within a second. Ten of those seats were sold, and 6 s later `import --replace` was killed. The same command made all ten free again.

**Cause.** Progress was saved only when a row ended a second or more after the last save.

**Fix.** A ticker saves it each second. A killed import still repeats about its last second's rows.

**Test.** `TestProgressIsSavedWhileARowStalls`.

**Cost.** A small file is written each second while an import stalls.
