# Bug 1160: one caller who ignores `Retry-After` takes everybody's turns

State: fixed

Found by: a review of admission

**How it showed.** By reading, and then in a unit test. All callers of a line shared its turns. One who asked again at once used them up, and others were sent away for half a minute.

**Fix.** A caller's first turn follows only other first turns. Her further ones follow all. It was not tried on real processes.

**Tests.** `TestACallerWhoIgnoresHerTurnsSendsNobodyElseFarAway` and `TestACrowdsFirstTurnsKeepThePace`.

**Cost.** While both kinds are given, the refused may return at twice the rate. The turns for a stranded shelf are still shared by all.
