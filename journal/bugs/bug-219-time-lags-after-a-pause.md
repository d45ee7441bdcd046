# Bug 219: after a pause, a proxy's time lagged for a second

State: fixed

Found by: a reading of the fix of bug 103

**How it showed.** In simulation a proxy was paused for 10 s, and its replicas were replaced meanwhile. For a second after it went on, it took requests and its time was 10 s in the past.
A token that had expired in the pause would have been honoured.

**Cause.** A follower takes its group's time from its leader's heartbeats, also from those that have waited through the pause.

**Fix.** A proxy believes a time that goes back by over a second, and behind its own wall clock too, only once its groups have told it for 3 s.

**Tests.** `TestMessagesThatWaitedThroughAPauseDoNotPutTheTimeBack` and `TestATimeThatGoesBackIsBelievedIfItLastsOrTheOwnClockAgrees`.

**Cost.** When fast clocks are repaired, a proxy whose own is still fast follows 3 s later.
