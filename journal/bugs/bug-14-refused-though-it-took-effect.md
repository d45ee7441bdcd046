# Bug 14: clients said "rejected" or "refused" of a write that took effect

State: fixed

Found by: the review at 52a7f88

**How it showed.** After a lost answer, a `Buyer`'s repeat said "try again" though the seats were bought. In a browser a write got "refused", and was stored. A command that was repeated with `--id` exited with 1.

**Cause.** A purchase is up to eight calls, and the repeat's time ended before it reached the one that had bought. A browser resends a request unseen when its connection breaks, so the client saw only the second copy's 401 or 429. The command line reported on its own attempts, when it had been asked about an earlier one.

**Fix.** A `Buyer` with a given ID says "try again" only after its last call, shrinks its pauses to fit, and otherwise says "unknown". Outside Node, the TypeScript client calls a write's refusal "unknown", unless it is for the request's form, which both copies share.
The command line does the same with `--id`. The storefront goes by the status 429, and no longer claims that nothing has changed.
In the libraries, "refused" for a plain write with a given ID still speaks of that call's attempts: an ID may be given to a first try too, and only the caller knows.
For a `Buyer`, see [bug 168](bug-168-repeated-purchase-refused.md).

**Tests.** `TestARepeatedPurchaseThatTookEffectIsNeverCalledRejected`, `TestARepeatedCommandThatTookEffectIsNeverCalledRefused`, `TestAPurchaseWithItsOwnIDCanEndInTryAgain`; in TypeScript, `browser.test.ts` with a real Chromium, and `silence.test.ts`.

**Cost.** In a browser, a write's 401, 403, 404, 408, 429 and 503 are "unknown", as is an admin's 400. A purchase with its own ID and little time asks the block more often.

**Not taken.** To call every repeated purchase that runs into "try again" unknown would have its caller repeat it for ever.
