# Bug 1486: slow clocks can date a change too early

State: open

Found by: a review of the fix of [bug 1406](bug-1406-slow-clocks-after-a-stop.md). The simulator shows it

**How it shows.** Most clocks are slow. A start from a time, and so `revert --since`, misses a change that was made after that time, with no gap.

**Cause.** The date is the latest time that has surely come. That lacks the time for which the machines were off, and stood still across the versions of the atlas that are made under slow clocks.
A keeper that lacks records, and has no horizon for them, dates one in the same way.

**What is fixed.** The second cause needed no power cut: clocks step back, a deploy follows some minutes later, and the dates go back to the step.
A proxy now counts on when a version leaves that time as it was (`Env.Adopt`), and so does its file `uptime`. That holds until the slow clocks reach the time of their step, and are believed.

**What no design can mend.** The expected failure has an outage of 120 s and clocks that are 30 s slow. It was played beside an outage of 90 s with right clocks, both with IDs by the cluster's time.
At the end the two had the same version of the atlas, the same `Past`, and clocks within 0.1 s, though the true times were 30 s apart. Only the first lost its change. Nothing within the cluster tells the two apart.
The date in an ID could, if the client's own clock made it, but Fletch's clients use the cluster's, and a caller must not move a change's date.

**Clocks that are plainly slow.** If the clocks are slower than the outage was long, the proxies can see that they are wrong, though not by how much.
From cluster version 3, an atlas that resumes over 10 s behind its own `Past` opens a span in `Untimed`, which ends when the clocks are believed again. A start from a time within it gets a `dropped` gap of shelf 0.
That gap is needless if a machine stayed up and counted the stop. We did not tell the two apart, since a proxy that counts on under a standing `Past` reports the same. On six real proxies that were killed and came back ten minutes slow, such a start got the gap, also after the repair. Under right clocks none did.

**Why it is open.** Beside the bound, these get no gap. They follow from the code.
- A holder that has joined or booted since a step of the clocks, while the atlas's voters ran on.
- Clocks that are behind the outage's start, but not behind `Past`, which may be older.
- A start that is served before its proxy has the version with the span.

**Test.** `TestAStartGetsAGapIfClocksWerePlainlySlowAfterAPowerCut`, `TestAVersionOfTheAtlasUnderSlowClocksMisdatesNoChange` and `TestAnAtlasWhoseTimeStandsStillLosesNoneForTheNextRun` pass. `TestSlowClocksAfterAPowerCutMisdateNoChange` is expected to fail.
