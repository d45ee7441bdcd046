# Bug 1016: a shared watch ended at a token's expiry, without asking for a new one

State: fixed

Found by: a test of the clients from outside

**How it showed.** A tab's watch read other tabs' streams for longer than two tokens last. When it took over, it threw "the token has expired", and had not called its source.

**Cause.** It tried the token with which it had joined, and then the one that a read had got since. The second 401 counted as final.

**Fix.** A 401 is final only for a token that the source has given since the last one, and with no stream in between.

**Test.** "ask their source for a token, though a read has got a newer one that has expired too" in `shared.test.ts`.

**Cost.** None.
