# Bug 2570: two jobs shared a file of progress through a link

State: fixed

Found by: a test of the jobs from outside

**How it showed.** Two `fletch each` ran at once, one with a symbolic link to the file of the other. Orders were paid twice or more, and no key was named.

**Cause.** The lock was on a file beside the name that was given.

**Fix.** The file itself is locked, since a job never replaces it. The refusal no longer advises another file, with which every key would be called again.

**Test.** `TestAnInterruptedJobLeavesNoCallInDoubtAndStopsAtADeploy`.

**Cost.** None.
