# Bug 1353: new connections paid nothing for waking

State: fixed

Found by: the gate

**How it showed.** A flood of cheap handshakes took 2.39 processors, where its share is 2 and its test allows 2.4.

**Cause.** Probably the timers and threads of each wait, which only the other throttle charged for.

**Fix.** The throttle of arrivals charges for them too. One run then took 2.09.

**Test.** `TestNewConnectionsGetTwoCoresOfFour` is unchanged, and was not seen to fail.

**Cost.** About a tenth fewer handshakes in a flood, by one run each.
