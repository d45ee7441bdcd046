# Bug 166: repeated pauses made a healthy proxy exit

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** During one follow-up of 25 ms, a proxy was stopped for a second and let run for 0.5 ms, again and again. After 26 pauses it exited, saying that a follow-up had hung it.

**Cause.** The guard of bug 19 counted ticks, and each resumption found one due.

**Fix.** A run counts as hung only if the process has also used 1 s of processor time since it began. Ticks are of 25 ms, so it takes 400 pauses in one run as well.

**Tests.** `TestAKillIsBlamedOnlyOnARunThatIsFarBeyondItsLimits`, in its case `often paused`.

**Cost.** A hang that uses no processor, which no procedure can cause, is ended only once the rest of the proxy has worked for 1 s.
