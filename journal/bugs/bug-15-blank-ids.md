# Bug 15: a write with a blank ID was applied once for each attempt

State: fixed

Found by: the review at 52a7f88

**How it showed.** With `id: ""` in TypeScript or `WithID(" ")` in Go, and a lost answer, a counter went up twice.

**Cause.** The clients sent a blank header. The proxy took that for none, and made up an ID for each attempt.

**Fix.** Both clients make an ID when they are given a blank one. The proxy answers 400 to a header that is present and blank, for the sake of other clients. Python always refused such an ID.

**Tests.** `TestAWriteWithABlankIDTakesEffectOnce`, `TestABlankIDIsRefused`, and `silence.test.ts`.

**Cost.** None.
