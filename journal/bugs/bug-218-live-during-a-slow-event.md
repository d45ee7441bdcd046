# Bug 218: a watch stayed live while a large event trickled in

State: fixed

Found by: a tester of the clients

**How it showed.** Two keys were watched over a link of 20 KB/s. One got a value of 250,000 bytes, and then the other was written. All three clients said nothing for 12 s.

**Cause.** Bytes kept coming, so the stream was never silent, and the age of the last heartbeat was looked at only once an event was whole.

**Fix.** It is also looked at whenever a part of an event has come. A client decides to leave a stream only at the end of an event or a heartbeat, since a slow link would otherwise never get the value.

**Tests.** `TestAWatchIsStaleWhileAnEventTricklesIn`, and its like in TypeScript and Python.

**Cost.** On such a link, keys are stale until the event has come.
