# A lone write without a date waited for the next append

State: fixed

On three proxies with no delays between them, writes that came 50 ms apart took 51 ms each. Under a flood they took 5.

An answer to a request without a date waits until every voter of a shelf has echoed a new stamp. The voter that had just been sent the write's entry was to be asked 4 ms after the others.
But the asking ended once a quorum had echoed, and without delays the others were that quorum within those 4 ms. The last voter then got its stamp only with the next append or heartbeat.

A leader now owes that stamp to each voter until it has sent it. The median is 6 ms. `TestAllVotersAreAskedThoughAQuorumHasAnsweredAlready` failed before.

**Wrong guess:** that a round's timer was lost, since a tick is 50 ms too.
