# Bug 227: a simulated cluster does not settle

Known issue: In one simulated run of some thousands, the cluster had not settled 90 s after its faults ended: a shelf that was being retired stayed so, and three others were led away from their region. The cause is not known.

State: open

Found by: the simulator's fresh seeds

**How it showed.** `fletch-lab sim --seed 183396758322 -v` at 090a7e7. Its faults include a lost region, a drain and freezes. Shelf 9 stays `retiring`, with no object and 2,594 bytes.
Frankfurt's three proxies became unfit to lead for `slow_links` 3 s after the faults, and do not get their shelves back.

**Cause.** Not traced. No fix has been tried.

**Test.** `TestAClusterSettlesAfterALostRegionAndADrain` is expected to fail.

**Cost.** None, since nothing has changed.
