# Bug 2574: a slow archive missed new follow-ups

State: fixed

Found by: reading the archive, and then a test

**How it showed.** `archive --delete --rate 1` deleted a key that a follow-up had named for seconds. That would have found the key new.

**Cause.** One look served up to 5,000 keys, which at a rate of 10 is eight minutes.

**Fix.** With a rate, a look serves the keys of five seconds.

**Test.** `TestASlowArchiveSeesAFollowUpThatIsMadeWhileItRuns`.

**Cost.** Four listings of follow-ups every five seconds, during which no key is begun.
