# Bug 39: a recovery without a survivor did not end while objects made their first moves

State: fixed

Found by: the review at 52a7f88

**How it showed.** All five voters of a shelf were lost, and carts whose buckets had been there went on moving, five a second. The lost names could be read after three minutes, when all 900 carts had moved, and not after 20 s.

**Cause.** A recovery ended only after a round that brought no new name. Without a survivor there is no directory, so each first move of an object in a lost bucket brought one.

**Fix.** A round's request names the lost buckets too, and shelves answer for every name in them, with all that they have held since the last round. So a new name in such a bucket counts as asked about.

**Tests.** `TestARecoveryWithoutASurvivorEndsWhileOtherObjectsMove`, under the simulator's check that nothing is revived that lives elsewhere. `TestARoundIsConclusiveOnlyIfItAskedAboutEachNameOrItsBucket` has the rule.

**Cost.** None.
