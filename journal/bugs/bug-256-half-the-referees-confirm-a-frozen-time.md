# Bug 256: half of the proxies could confirm their own frozen time

State: fixed

Found by: a tester of the fixes of bugs 160 and 224

**How it showed.** One of three regions was lost, and its proxies were removed. One of the other two was then frozen for 20 s with its wall clocks. From then on every call was told a time 20 s in the past.

**Cause.** Half of the proxies were enough, as [referees](bug-224-one-clock-step-stops-calls.md), to overrule a voter whose clock had seen the freeze. The frozen region was half, the holder included.

**Fix.** It takes more than half, and one of them must be outside the holder's region (`replica/timecheck.go`). A region that has most of the proxies could otherwise do the same.

**Test.** `TestRefereesThatMissedAFreezeDoNotConfirmTheirOwnTime`.

**Cost.** More cases of bug 224 wait. With two proxies in each of three regions, one region down and one voter's clock far ahead, calls that use the time now wait until the clock is put back.
