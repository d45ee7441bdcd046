# Bug 1077: after clocks were repaired, running clients were refused all writes

State: fixed

Found by: a test of wrong clocks on real processes

**How it showed.** Most clocks of one shelf were an hour ahead for 4 s. Afterwards each write of a running service got 400, "dated in the future", for ten minutes or for good.

**Cause.** Clients date their IDs by the last `Fletch-Time`. A service was told that only with a shelf's answer, which an ID from the future never gets.

**Fix.** A proxy tells its time with a 400 or a 410 for a request with an ID, with any failure of an ID that is too far ahead, and with `/v1/caller`. So clients of 4fe11fcb lose one write at most.
It does not tell it with every failure, since a thawed proxy would put all its clients back.

The clients also doubt their correction while it is over 10 s, since some clock is then wrong, and may be repaired at any moment. If they have not heard the time for 2 s, they ask before they make an ID, also for an admin's command.
To send a refused write again under a new ID would have spared that read, but [a copy may have run](bug-356-an-id-renewed-by-the-clock.md).

**Tests.** `TestAServiceWhoseDatesAreWrongIsToldTheTime`, `TestADeviceWhoseClockIsWrongDatesItsIDsByTheClusters`, `repair.test.ts` and `test_clock.py`.

**Cost.** A device whose clock is over 10 s off pays a round trip to its proxy before a write that follows 2 s of silence. A write in the 2 s after a repair can still fail.
`Fletch-Sent` stays ahead for up to ten minutes, as before, since [only that exposes a freeze](../dated-requests.md). That client's answers wait for proofs meanwhile.
