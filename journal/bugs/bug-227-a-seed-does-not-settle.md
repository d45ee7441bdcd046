# Bug 227: after a freeze, a region's shelves were led from abroad for minutes

State: fixed

Found by: the simulator's fresh seeds

**How it showed.** `fletch-lab sim --seed 183396758322 -v` at 090a7e7 had not settled 90 s after its faults. Frankfurt's three proxies were unfit to lead for `slow_links`, and did not get their shelves back.
A shelf that was still `retiring` was no part of the bug.

**Cause.** Frankfurt's hub was frozen while several pings were under way. By its clock they all took 62 ms, not 133, which was enough to move the median. The least median counts for five to ten minutes,
so the atlas took that figure, and every true round trip then seemed slow.

**Fix.** Samples of one region must not overlap in time, so one freeze shortens only one, which the median ignores. A sample across a freeze that the wall clock shows is dropped.
Three freezes of both clocks within five samples could still mislead it. That moves leaders for some minutes, and changes no answer.

**Tests.** `TestOneFreezeDoesNotShortenARoundTrip`, `TestFreezesDoNotShortenTheRoundTripsOfTheAtlas`, and the seed in `TestAClusterSettlesAfterALostRegionAndADrain`.

**Cost.** A new hub needs four round trips in turn to measure a region. No format changed.
