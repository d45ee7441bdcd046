# Bug 336: during a recovery, an unforced remove or a rejoin shut out the only survivor

State: fixed

Found by: a tester of the recovery

**How it showed.** A shelf's only survivor crashed 5 s into `fletch recover`. `fletch remove` took it out without a warning, and so did one start on an empty folder.
Its disk was then refused, and none of 50 objects came back.

**Cause.** The guard of bug 31 skipped shelves that had ended. A lost shelf has ended from the moment that its recovery begins.

**Fix.** The guard holds until the recovery has ended. It covers all the shelf's members, since one that was down may have been started for the recovery.

**Test.** `TestASurvivorIsNotShutOutWhileItsShelfIsRecovered`.

**Cost.** While a recovery runs, the lost shelf's dead voters too are removed only with `--force`, and their replacements cannot join under the same names.
