# Bug 1254: a client that was frozen with a recovered shelf's majority reads old values

State: fixed, to a bound

Found by: a review of an exception that had been added to P2

**How it shows.** A shelf's majority and a client are frozen with all their clocks. An operator recovers the shelf, and a key is written. They thaw cut off, and the client reads the old value. That breaks P2, which rests on no clock. It is shown in the simulator.

**Cause.** [A request's date](../dated-requests.md) spares it a proof, and this client's dates agree with the old shelf's clocks. So do true dates, if those clocks were ahead by the length of the freeze (bug 1171).

**What was tried.** [A proof for every request](../a-proof-for-every-request.md) mends it. But every answer then waits for a third region, and fault tests pass their limits.

**A second attempt: a recovery that waits.** The fence was made to hold only once most voters had told it that they had stopped. No old majority can then serve, whatever its clocks say.
But a shelf is recovered just because most of its voters do not answer. Of 24 stories of recoveries and freezes, 22 failed, such as `TestRecoveryFromAStaleSurvivorOrNone`, where the recovery never ended.
To demand `--assume-stopped` for each would leave the same wrong answer, and only blame the operator for it.

**There is no third design.** It takes two pairs of runs. In B, three voters and a client are frozen, the shelf is recovered and written to, and they thaw cut off.

> A: the three are destroyed. Until the thaw, all others see the same in A and B. So if a shelf can be recovered in A, it can in B.
>
> C: nothing is frozen, and the messages from all others are still on their way. The three and the client see the same bytes and clocks in B and C. So if they answer in C, they give the old value in B.

So a design must give up recovery, or P2 in run B, or have every answer wait for a machine outside the quorum's two regions. The two attempts are the first and the last of these.

The same holds for the 10 s in which a majority that is only cut off confirms writes that a recovery then loses. Until a message from outside is overdue, it sees run C.
A shorter permit would shorten those seconds, and only that wait would end them.

**Outcome.** No code has changed. Dates mend all that can be mended, and the rest is [a bound in the guarantees](../../docs/guarantees.md#a-freeze-through-a-recovery).

**Test.** `TestAThawedMajorityAnswersOnlyARequestWhoseDateHidesTheFreeze` pins the bound, and takes away each of its conditions in turn.
