# Bug 1060: after a copy of its folder has run beside it, a replica never catches up

State: fixed

Found by: a test of disks from outside

**How it showed.** A copy of one proxy's folder ran beside it for 6 s, which the manual forbids. A minute later a shelf had four healthy voters of five, and two idle proxies each took 40% of a core.

**Cause.** The copy had acknowledged entries in the proxy's name. Raft forgets an acknowledgement only in a new term, and the leader began one only if the follower that lacked them was unsure.

**Fix.** It does so for a sure follower too, if the rejection echoes a stamp from after the acknowledgement. A rejection that is merely late echoes none.

**Tests.** `TestAReplicaCatchesUpThoughItsTwinHasAcknowledgedWhatItLacks`, `TestALateRejectionCostsNoElection`.

**Cost.** One election for each such loss.
