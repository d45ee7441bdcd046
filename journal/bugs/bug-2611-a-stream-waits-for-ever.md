# Bug 2611: a trunk's stream waits for its client without a limit

State: fixed

Found by: reading the code, before any release had it

**How it showed.** A request whose body never came, or an answer whose window stayed shut, kept its circuit for as long as the trunk was open. That counted against the circuit's last caller, and a shutdown waited for it.

**Cause.** A connection's limits are deadlines on its socket, and a circuit has none.

**Fix.** Every 10 s a trunk resets the streams that have waited for their client since the last time.

**Test.** `TestOnlyStreamsThatTheirClientHoldsUpAreCut`, `TestABodyThatNeverComesLosesItsStreamAndNotItsTrunk`.
