# Bug 1076: one slow clock and a pause let expired tokens write

State: fixed

Found by: a test of wrong clocks on real processes

**How it showed.** A proxy's clock was two minutes slow. It was paused for 8.5 s, and its links came back 0.2 s after it. For about a second it ran writes for tokens that had expired 6 s before.

**Cause.** A follower takes its group's time from heartbeats, and those that waited through the pause told an old one. The proxy doubted a time that went back only if that was behind its own clock too, and a slow clock agrees with any old time.
The API then kept its reading for a second after the core had corrected it.

**Fix.** The proxy's own clock has no say. A heartbeat that was held up has its leader's usual epoch and an old stamp, while a repair of the clocks lowers the epoch. So the time goes back at once only if a leader's epoch has fallen within one term.
Otherwise it must stay back for 3 s in which the proxy's pings are answered. The API keeps no reading: the core publishes its time with each round, before its freshness. A proxy that is stopping counts on from that, where it had told its own clock.

Simply doubting every step back for 3 s would have been less code. But after a true repair, proxies would have refused live tokens and made up IDs from the future for that long.

**Tests.** `TestAPauseDoesNotPutBackTheTimeOfAProxyWithASlowClock`, `TestEveryProxyFollowsARepairOfTheClocksWithinASecond`, `TestLinksThatStaySlowDoNotPutTheTimeBack`, `TestTokensAreJudgedByTheTimeOfTheCoresLastRound`.
The two tests of the API's reading went with it.

**Cost.** A proxy follows a repair 3 s late if the error was under 2 s, or if all its groups changed leaders at that moment.

**What is left.** A proxy goes by its own clock from its start until a group has told it the time.
