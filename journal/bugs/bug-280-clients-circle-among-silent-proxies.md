# Bug 280: a watch circled among three silent proxies for ever

State: fixed

Found by: a tester of the clients

**How it showed.** With three paused proxies first in its URLs, a watch got no state in 60 s, in all three clients.

**Cause.** It took the first proxy that had not failed in the last 5 s, and spent 3 s at each. So after the third it trusted the first again.
The fix of [bug 270](bug-270-six-silent-proxies-hide-the-rest.md) covered only operations.

**Fix.** One rule replaces that of bug 270. An operation or a watch takes the proxy at which it has lost the least time, in steps of 2.5 s.
So a silent proxy comes after all others, and one that failed at once is soon asked again. A watch forgets its losses once a stream has given the state of every key,
so that it begins again with the nearest.

**Test.** `TestAWatchGetsPastASilentRegionAsOftenAsItMust`, and its likes in TypeScript and Python.
`TestAWatchThatWasServedBeginsAgainWithTheNearestProxy` and `TestProxiesThatFailSoonDoNotHideTheRest` guard the rule.

**Cost.** A watch with a key that no proxy can state goes round all its URLs, far and silent ones too. Each silent proxy still costs a watch 3 s.
The fix caused [bug 293](bug-293-a-served-watch-waits-behind-silence.md) and [bug 297](bug-297-a-stranded-key-silences-a-watch.md).

**An attempt that failed.** To take the proxy that had failed longest ago kept [bug 282](bug-282-a-prompt-failure-waits-behind-silence.md).
