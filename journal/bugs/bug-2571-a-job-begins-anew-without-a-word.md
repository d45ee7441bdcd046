# Bug 2571: a job began anew without a word

State: fixed

Found by: a test of the jobs from outside

**How it showed.** `each s/` and then `each s/*` called every key twice, and both ended with 0. No run that had gone well named its file, so nothing warned of a rerun in another folder either.

**Cause.** The name of the file came of the spelling of the prefix.

**Fix.** A prefix has one spelling. A job that finds no earlier run says so, and names its file.

**Test.** `TestAJobSaysWhatHasBecomeOfEachKey`.

**Cost.** A line on the standard error. A rerun in another folder still calls every key.
