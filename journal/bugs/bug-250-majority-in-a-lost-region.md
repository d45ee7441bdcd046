# Bug 250: a lost region could be planned most of a group's voters

State: fixed

Found by: a reading of the layout

**How it showed.** In a test of the layout alone. Of three regions, one was lost while one of its voters was being swapped for another, and a voter elsewhere was leaving.
The plan then had three of five voters in the lost region, or four of seven, for a shelf and for the atlas. A group with those voters serves only once the region is back, and can then commit in that region alone.

**Cause.** With too few regions left, `twoRegions` filled the free places from the lost region's voters and former voters, and did not count them by region.

**Fix.** It counts them. If places then stay free, the voters do not change.

**Test.** `TestALostRegionGetsNoMajorityFromAChangeOfVoters`.

**Cost.** Such a leave waits for the region, or for a new proxy.
