# Bug 2320: a late copy of a refused write runs after a restart

State: fixed

Found by: a recorded run of the three clients behind hidden servers that send early, simultaneous and late copies, while proxies were killed, tokens revoked and a module removed

**How it shows.** A proxy refuses an attempt, and the client says `refused`. The proxy restarts, a hidden server sends it another copy, and that runs. With copies up to 4 s late and 7 restarts, that happened to 4 of 5,646 writes.

**Cause.** [The fix of bug 1170](bug-1170-host-taken-for-proof.md) keeps its notes in memory. It allowed for a copy that runs before a restart and one that is refused after it, but not for the other order.

**Fix.** A proxy that has served from its folder before draws a name for its run. For a minute it runs only attempts that end with that name, and tells it to the others with a 503.
The clients then send a new attempt at once, and keep the name. No attempt from before the restart can have it.

| What lost | Why |
|---|---|
| To save the notes | A sync for each refusal, just when a proxy is overloaded |
| To take no bound write for a minute | A restart of the whole cluster would cost that minute |
| A date in the attempt, compared with the start | A slow client would be shut out, and a fast one unprotected |
| The date of the ID | A retry has the same one |
| To let the usual retries go on after that 503 | After a restart of all, a client would try each proxy of the world in turn |

**Tests.** `TestALateCopyOfARefusedWriteDoesNotRunAfterARestart`, `TestForAMinuteAfterARestartAnAttemptMustNameTheNewRun`, and `TestARestartedProxyIsAskedAgainAtOnceByItsRunsName` with its like in the other two clients.

The same run with the fix had no such write in 4,605.

**Cost.** One round trip for each client that writes to a proxy in the minute after its restart. It counts as a refusal with the reason `unavailable`.
