# Bug 1254: a client that was frozen with a recovered shelf's majority reads old values

State: open

Found by: a review of an exception that had been added to P2

**How it shows.** A shelf's majority and a client are frozen with all their clocks. An operator recovers the shelf, and a key is written. They thaw cut off, and the client reads the old value. That breaks P2, which rests on no clock. It is shown in the simulator.

**Cause.** [A request's date](dated-requests.md) spares it a proof, and this client's dates agree with the old shelf's clocks. So do true dates, if those clocks were ahead by the length of the freeze (bug 1171).

**What was tried.** [A proof for every request](a-proof-for-every-request.md) mends it. But every answer then waits for a third region, and fault tests pass their limits.

**Test.** `TestAThawedMajorityDoesNotServeAClientThatWasFrozenWithIt` is expected to fail.
