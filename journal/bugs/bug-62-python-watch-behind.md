# Bug 62: a watch in Python did not say "stale" when it had fallen behind

State: fixed

Found by: the review at 52a7f88

**How it showed.** A slow loop over a busy key got states that were 8 s old, and no warning.

**Cause.** The client ignored the dates of heartbeats.

**Fix.** It dates each heartbeat as the Go client does. Once an event is over 3 s late it calls the keys stale, and after some seconds it sheds the backlog with a new stream. It does not do so at once, or a slow reader of many keys might never reach the last ones.

**Tests.** `test_a_watch_says_stale_when_its_events_come_seconds_late` in `test_delays.py`.

**Cost.** None that was measured.
