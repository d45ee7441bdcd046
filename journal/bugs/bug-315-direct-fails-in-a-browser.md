# Bug 315: with `direct`, the TypeScript client could do nothing in a browser

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** In Chromium, a read from a page of an allowed origin failed after its whole timeout.

**Cause.** CORS allowed neither `Fletch-Direct` nor `Fletch-Holder`.

**Fix.** It allows both.

**Test.** `TestAPageMayAskForTheHolder`.

**Cost.** None.
