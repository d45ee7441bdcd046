# Bug 1082: timers ran 1.8 s early though most clocks were right

State: fixed

Found by: a test of wrong clocks on real processes

**How it showed.** Two voters of five were paused. Of the others, one was 1.9 s fast, and the holder's clock stepped 3 s ahead.

**Cause.** The step might have been a freeze. So the leader kept only clocks within 2 s both of the time as last known, and of that time plus the step. That dropped the right clock, and left the fast one.

**Fix.** It takes the earliest clock that agrees with the time as last known. If that one may have missed a freeze, the time is unknown until [referees](bug-224-one-clock-step-stops-calls.md) or another voter settle it.

**Test.** `TestWallIsNotEarlyWithTwoFastClocksOfABareQuorum`.

**Cost.** In that situation, calls that use the time wait for the referees.
