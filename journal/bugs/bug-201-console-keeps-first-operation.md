# Bug 201: the console kept showing the waits of the first operation that it saw

State: fixed

Found by: `TestRealCluster` of lab/browser, in CI at d2d1e7d

**How it showed.** Now and then the graph of waits stayed empty during a sale, though there were checkouts: it showed those of `put`.

**Cause.** The page picks the commonest procedure, or else the commonest operation. But it kept its first pick as if the viewer had made it.
If its first sample ended after the sale's objects were put and before the first checkout, it stayed with `put` for five minutes.

**Fix.** The page keeps only what the viewer has chosen, and otherwise picks anew each time it draws.

**Test.** `TestWaitsAreThoseOfTheCommonestProcedureUntilTheViewerChooses`. `TestRealCluster` is unchanged.

**Cost.** Until the viewer chooses, the graph changes when another procedure becomes the commonest of the last five minutes.
