# Bug 2502: `confirm-disk` passed over a witness that was running

State: fixed

Found by: a tester's lead

**How it showed.** The command said that it was done, although a witness refuted the disks and their shelf stayed stopped.
A story showed worse. Three voters return on old disks, two stay dead, and an operator wrongly confirms the three. They served an old value, though the proxy that had confirmed the write was running.

**Cause.** Voters ask the witnesses only once all have voted, and confirmed ones ask nobody.

**Fix.** A proxy asks all others for their marks, 0.6 s before it is confirmed. A refuted log does not campaign. The command then says which shelves it has not helped.

**Test.** `TestAWrongConfirmationLosesNoWriteThatARunningWitnessKnows`.

**Cost.** A confirmation takes about a second longer. A witness whose answer is lost or later than that is still passed over, so the operator's word must be true as before.
