# Bug 1312: a write stores a number that no procedure can read

State: fixed

Found by: a test of procedures from outside

**How it shows.** `PUT` takes `{"a":1e400}`. Every call that reads that value then fails with "out of range".

**Cause.** A write checks a value's size and depth, but not its numbers. A procedure needs each to fit a 64-bit float.

**Fix.** In a stored value such a number becomes an infinity, as in Python and JavaScript. Like any other it is written back as it was, wherever the call moves it. An infinity that the call computes cannot be stored.
In `args` and in `json.decode` it is still an error, so no caller can hand a procedure an infinity.
To refuse the write would have broken programs that only store and get such numbers. [The limits](../../docs/procedures.md#limits) on an integer's bits and a number's characters stay.

**Tests.** `TestAProcedureCanReadAnyFloatThatAPutTakes`, `TestAStoredNumberBeyondAllFloatsIsKeptAsItWasWritten`.

**Cost.** To a procedure, `1e400` equals `1e500`.
