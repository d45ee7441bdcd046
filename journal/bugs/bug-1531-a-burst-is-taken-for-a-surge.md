# Bug 1531: the door took a burst for a surge

State: fixed

Found by: a test of the changes for bug 1012, from outside

**How it showed.** A service sent 2,000 to 4,000 requests at once to an idle proxy, which serves them in about half a second. In two runs of 64,000, the door refused 11,882 and 5,290. Before the second part of [bug 1012](bug-1012-overload-outlasts-its-cause.md) it refused 668.

**Cause.** A line that is longer than anybody may wait refuses at once. Its pace was taken from the polls that were reading the burst, which are much longer than those that follow.

**Fix.** That rule applies only to a line that has stood for 0.3 s. The same run then had no refusal.

**Test.** `TestABurstThatCanBeServedInTimeIsNotRefused`, since [the gate](../the-gate.md) has replaced the door.

**Cost.** A surge's first refusals come up to 0.3 s later. On a busy machine, 69% and 94% were answered within 1 s from 5 s after a surge, and 82% and 92% without this fix. Such runs vary too much to show a difference.
