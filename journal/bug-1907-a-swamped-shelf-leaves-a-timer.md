# Bug 1907: a follow-up whose object keeps visiting swamped shelves runs 10 s late

State: open

Found by: [the work on a full holder](a-full-holder.md)

**Cause.** A swamped shelf leaves a visitor's timer to its home for 10 s. If the home never gets its turn, nobody starts it sooner.

**What a fix costs.** Without that rule the test passes. But a sale's new holder then starts a thousand expiries that their homes have under way, which is why the rule came.

**Test.** `TestATimerThatOnlyASwampedShelfCanStartIsPrompt` is expected to fail: the timer is 10.8 s late. It loses the home's attempts on purpose. Two stories in which a cart was only wanted by two swamped shelves did not show the delay.
