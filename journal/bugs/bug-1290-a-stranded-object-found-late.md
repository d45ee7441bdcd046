# Bug 1290: a call that comes upon a stranded object late is not refused

State: fixed

Found by: a test of the fix of [bug 1105](bug-1105-a-found-stranded-object.md) from outside

**How it showed.** A call named an order in Osaka, found a cart in Sydney, and then found stock on a shelf that had been stranded for 12 s. Four of ten such calls got 504. With the stock found first, all got 503.

**Cause.** Only a call's first missing object had it handed back to its origin, and only the origin can have it refused.

**Fix.** A call is handed back again if it lacks an object that may be stranded, and still needs all those that it has found. So its keys grow each time, and it cannot go back for ever. The origin ignores any other list of keys, as coming from a copy of an earlier try.

**Test.** `TestACallThatFindsAStrandedObjectByWayOfAnotherIsRefused`. On real proxies all ten calls got 503 within 1.3 s, under both placements.

**Cost.** While some shelf is stranded, each found object that is in doubt costs up to two more round trips. The fix begins at cluster version 3. An older origin ignores a second handing back, so its calls on healthy objects would never finish.

**Seen once more.** In one later run of 34, all ten calls got 504 after 0.7 s. Its logs were not kept, and 200 seeds of that case in the simulator showed nothing.
An old arrow at the call's holder gives the same symptom, and is mended as [bug 1308](bug-1308-a-first-write-to-a-stranded-shelf-is-unknown.md). We do not know that it was that run's cause.
