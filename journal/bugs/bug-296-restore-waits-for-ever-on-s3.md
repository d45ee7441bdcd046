# Bug 296: a restore waited for ever on an S3 service that went silent

State: fixed

Found by: a tester of the operator's tools

**How it showed.** The service sent part of a file and then nothing. With `--patience 5s` the restore had not ended after 100 s, and the cluster stayed closed.

**Cause.** Only the wait for an answer's head had a limit.

**Fix.** A connection to S3 fails once nothing has moved on it for `--patience`, or for a minute in `backup` and `verify-backup`. A request that gets no answer at all is tried ten times, as before.

**Test.** `TestAServiceThatGoesSilentInMidFileIsGivenUp`, and `TestARestoreGivesUpOnASilentServiceAfterItsPatience` for the flag.

**Cost.** A restore with a short `--patience` can now fail on a slow service. The same command finishes it.
