# Bug 310: a replacement is refused some of what its predecessor had

State: fixed

Found by: a tester

**How it showed.** In a story of three regions and equal memory. One region had a single proxy, which therefore voted in every shelf and used 80% of its share. It died, and its replacement was given eight of the nine shelves.
The last kept its dead voter. `fletch status` names such a shelf, and a second proxy in that region mends it.

**Cause.** Beyond 70%, a proxy may be only half as full again as a shelf's emptiest voter ([bug 35](bug-35-last-proxies-get-everything.md)). The other regions' proxies share their load, so they are far emptier.

**Failed attempt.** Letting a younger proxy of a dead voter's region fill its whole share. This story then passed, but bug 35 was back: the last proxy of a region was given 121%, and small writes were refused elsewhere.
The atlas does not tell a replacement from a survivor, and does not record what a proxy had.

**Fix.** A proxy that has no replica at all is no survivor. The controller lets it become as full as the fullest dead or leaving proxy of its region still is by the plan.
That is soft state. If the atlas's leader changes while only some of the shelves have been planned, the rest are judged as before.

**Test.** `TestAReplacementTakesAllThatARegionsOnlyProxyHad`.
