# Bug 2573: a dry run of a mistyped prefix ended with 0

State: fixed

Found by: a test of the jobs from outside

**How it showed.** `each order/7 --dry-run` found no key and succeeded, where the real run fails.

**Cause.** A dry run was excused, since that of a finished job has no key left.

**Fix.** It is excused only if the file of progress has a key.

**Test.** `TestAJobSaysWhatHasBecomeOfEachKey`.

**Cost.** None.
