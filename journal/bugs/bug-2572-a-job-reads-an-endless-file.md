# Bug 2572: a job read a device as its file of progress

State: fixed

Found by: a test of the jobs from outside

**How it showed.** With a device that gives zeros as `--progress-file`, the command grew to 95 GiB and was killed.

**Cause.** It read a whole line before it looked at the first bytes.

**Fix.** It first checks that the file is a regular one, and how it begins.

**Test.** `TestAJobSaysWhatHasBecomeOfEachKey`, with a pipe.

**Cost.** None.
