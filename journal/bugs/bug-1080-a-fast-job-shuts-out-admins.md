# Bug 1080: one job with a fast clock kept other admins from revoking a token

State: fixed

Found by: a test of wrong clocks on real processes

**How it showed.** A job whose clock was 50 s fast made 288 tokens. An admin with a right clock was then refused for 43 s. [Bug 181](bug-181-future-id-locks-out-admins.md) had left that as a cost.

**Cause and fix.** Those of [bug 1079](bug-1079-commands-after-clocks-were-ahead.md). Also, an ID now counts as from the future if it is 5 s ahead, and not a minute. Those get half of the memory, so a full one always has others to forget.
Spans alone would not do: a job that runs for over 50 s would cover the present with its forgotten dates.

**Test.** `TestAJobWithAFastClockShutsOutNoOtherAdmin`. Two older tests now send 1,100 commands, and not 300, so that the atlas still forgets their first.

**Cost.** A sender with a fast clock is refused while 512 commands have dates that are still to come, and is told to check that clock.
