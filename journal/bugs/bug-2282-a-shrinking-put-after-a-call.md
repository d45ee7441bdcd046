# Bug 2282: the simulator did not see that a put had shrunk a value

State: fixed

Found by: `fletch-lab sim --seed 218727819006`, at b389ed0b

**How it showed.** "#727 ran while every proxy's memory was full".

**Cause.** The checker's. One log entry had a put of 2,011 bytes, a call, the put of 3 bytes, and a delete. The small put was rightly let through.
But an entry has only the last write, and the checker knew the size before a put only if another put had made it.

**Fix.** It looks past the calls of the clients' module, which change only a value's digits.

**Test.** `TestAPutThatFollowsACallShrinksWhatWasPutBefore`.
