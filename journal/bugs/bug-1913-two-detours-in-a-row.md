# Bug 1913: proxies that only two detours in a row would join stay apart

State: open

**For users.** Two proxies that only two detours in a row would join may stay apart. Mend one of the broken pairs.

Found by: [the design of detours](../detours.md#limits)

**How it shows.** Each of four regions reaches only those beside it. Messages get from the first to the third, and from the second to the fourth, but not from the first to the fourth.

**Cause.** A frame takes one detour at most, which is what keeps it from looping.

**What a fix needs.** Searches that pass two proxies, and frames that carry their way. That is a change of format, and has not been tried.

**Test.** `TestMessagesGoAlongAChainOfRegions` is expected to fail.
