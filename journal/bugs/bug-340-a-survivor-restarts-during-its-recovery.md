# Bug 340: a survivor that restarted during a recovery was given up, with all its objects

State: fixed

Found by: a tester of the recovery

**How it showed.** Two shelves were recovered at once, and one needed `--assume-stopped`. The other's only survivor rebooted 5 s later, for 30 s.
The report said that it "had no surviving replica", and none of 50 objects came back. With two survivors, the better log was given up in the same way, without the flag.

**Cause.** The successor did not wait for absent members. Only the wait for a fence held it back, and the flag or any other survivor ended that.

**Fix.** When a shelf is declared lost, its `Voters` become the members that are up or leaving, and the others `Former`. The successor waits for those `Voters` until they are removed with force,
or `--assume-stopped` is said of the lost shelf while they are down. No format changes.

**Test.** `TestARecoveryWaitsForASurvivorThatRestarts`, and `TestTheOperatorCanGiveUpASurvivorThatHasDied` for the ways out.

**Cost.** If a survivor dies for good during a recovery, the recovery waits for the operator. The command names the proxy, and says what to do.

**Not taken.** Ignoring the flag for a shelf that can be fenced. That would not save the better of two survivors, nor one that is not a constant voter.
