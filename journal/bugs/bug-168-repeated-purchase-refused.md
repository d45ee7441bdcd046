# Bug 168: a repeated purchase said "refused" though an earlier run had bought

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** A `Buyer` with a given ID, in Go or TypeScript, met 429, 503 or 403, and said "refused". An earlier run with that ID may have bought, so a caller who believed it and began afresh would buy twice.

**Cause.** The buyer passed on the refusal of one call, which speaks only of that call's attempts. The fix of bug 14 had mended only "try again".

**Fix.** With a given ID a refusal is "unknown", unless it is for the call's form (`invalid`, `too_large`, `id_reused`). The status, the code and the time to wait stay.

**Tests.** `TestARepeatedPurchaseIsRefusedOnlyForItsForm`; in TypeScript, `allot.test.ts`.

**Cost.** A first run with a given ID says "unknown" too, since the buyer cannot tell it from a repeat.
