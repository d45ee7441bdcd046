# Bug 1062: `Fletch-Timing` told a user the holder

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** With `Fletch-Timing: 1` a shopper got `holder;desc="seoul-1"`.

**Cause.** Only `Fletch-Holder` was kept from users.

**Fix.** She gets the times without the holder. Nothing else in an answer to her names it.

**Test.** `TestAUserIsNotToldTheHolderWithHerTiming`.

**Cost.** None.
