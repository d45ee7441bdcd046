# Bug 69: after `fletch recover`, a retry ran again if the lost shelf's clocks were ahead

Known issue: If a shelf's clocks ran ahead, and an operation ran before the atlas had heard of that, and `fletch recover --assume-stopped` then lost it with all the shelf's voters (or `fletch recover-atlas` lost what the atlas had heard), a retry of that operation runs as if it were new instead of getting 410. No object is changed twice, but its follow-ups may run twice.

State: open

Found by: the review at 52a7f88

**How it showed.** While all clocks were two minutes ahead, a call added 1 to two counters. One counter moved to another shelf. The other had the receipt, and was lost with its shelf. After the clocks were repaired and the shelf recovered, a retry added 1 to the surviving counter again.

**Cause.** A recovery shut out the IDs up to a minute after its successor's time, and knew of no other clock.

**First fix.** It shuts out two more kinds of date.
- A shelf logs the date of any ID that is over a minute ahead of the atlas's known time (`shelf.State.Ahead`). Those dates travel in every parcel, so they get wherever an object that the operation wrote does. The recovery collects them from the survivors and from all live shelves.
- Survivors tell the lost shelf's time as they last heard it.

That left two holes. All the operation's writes could be lost while no survivor remembered the clocks. And a holder added its monotonic time to the known time, which nobody saved.
So after clocks that were ahead for long enough to be believed (two minutes, for five), it logged nothing.

**Second fix.** The limit is a minute after the known time *as the atlas has saved it*. A later ID waits until its date is saved where a recovery will look (`custody/dates.go`): in the atlas, by all the shelf's voters, or by all the voters of a shelf that grants it a permit.
Those are the three sources of a permit, so a shelf that may serve soon has one. Holders report their dates until the atlas has them. They log 5 s ahead, so a steady flow of IDs waits only once.
At first a grantor's answer counted only if it had all the dates of the last one. After a leader's draft was lost, none did (`TestAPermitKeepsTheDatesThatWereSavedLast`).
A grantor's dates also ended with its own recovery. If the shelf that ran the ID had still not reported them and was lost next, two ordinary recoveries lost the date.
Now a successor logs all the dates that it has found, before its plan. So the report that ends the recovery brings them to the atlas (`TestAnIDDoesNotRunAgainThoughTheGrantorThatSavedItsDateWasRecovered`).

**What is open.** A recovery has lost every place where the date was saved. That takes more than an ordinary `fletch recover`:
- The atlas had not heard of it, in its first second or because the atlas was out of reach. Then all voters of the shelf that saved it were lost, and recovered with `--assume-stopped`. A survivor whose disk is from before the date is as good as lost.
- Or only the atlas had it, and `fletch recover-atlas` went on from an older copy.

No fix is possible while operations go on without the atlas. Five voters that are cut off cannot tell clocks that are ahead from a known time that lags, as it does after any outage. If they write and are then all lost, nothing that is left differs from a history in which the ID never ran.
To wait for the atlas alone would stop all writes within a minute of its outage, and would still leave the second case. That one ends only if every write waits for every proxy that might survive.

**Tests.** `test/operators/id_runs_twice.py`; `TestAnIDDoesNotRunAgainAfterARecoveryThoughTheLostShelfsClocksWereAhead`, `TestAnIDFromClocksThatAreAheadWaitsUntilItsDateIsSaved`, `TestAnIDDoesNotRunAgainThoughTheAtlasHadComeToBelieveTheClocks`,
`TestWritesDoNotWaitForTheirDatesWhileTheAtlasAndAVoterAreMissing`. In `TestAnIDDoesNotRunAgainThoughAllVotersAreLost`, the case "nobody else has heard of the date" is expected to fail.

**Cost.** After clocks that were ahead, recovered names answer 410 for as much longer, or else when those dates come. The script's recovery takes two minutes longer. `TestRecoveryUnderLoad` does not allow for that wait: with `-recovery.first 31492013`, where all clocks were 68 s ahead, the recovery ends rightly, but 30 s after its limit ([bug 313](bug-313-a-recovery-waits-for-clocks-that-were-ahead.md)).
The atlas gets a version every 30 s for its known time, and not every two minutes. While that time lags by a minute, a busy shelf logs a small change every 5 s, and the atlas gets a version as often. After an outage of the atlas, that lasts up to four times as long as the outage did.
At 400 proxies a version is about 570 messages of 1.3 kB, and each proxy saves 65 kB and the setup. The atlas's voters are sent those 65 kB, but not the setup (bug 253).
Meanwhile the first write to a shelf after a pause of 5 to 10 s may wait, as may an ID that is dated over 30 s ahead. The next write does not. In a simulation of 18 proxies in 6 regions, such a first write took:

| | Before | Now |
|---|---|---|
| No fault, or a lost region | 20 to 90 ms | the same |
| After a power cut of ten minutes, also with one of the six regions lost | 20 to 90 ms | 50 to 230 ms |
| The atlas without a quorum for over a minute, and voters missing | 20 to 90 ms | 0.12 to 1.2 s |

No write failed there that had not failed before.
In three regions, the loss of one leaves no shelf with all its voters, so the date has to go through the atlas. On six real processes without delays, after a power cut of 100 s, such a first write takes 0.15 to 0.21 s instead of 0.01 to 0.03 s.
Distance adds to that, and so may the controller's pause of up to 0.25 s between plans. It took about 1 s until holders reported a new date at once (`TestANewDateIsReportedAtOnce`). The table is from before that.
Formats: the change `ahead`, and new fields in snapshots, parcels, inventories, the atlas, reports and permits.
