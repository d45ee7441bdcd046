# Bug 1234: a change that was dated in the future outlasted `--keep`

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** Clocks were eight days ahead for some seconds. A change of those seconds was to stay for eight days in a feed that keeps a minute, and `revert` refused because of it.

**Cause.** It expired only by its date, or with a later change of its shelf.

**Fix.** It also goes once a proxy has had it for `--keep`, counted in rounds of offers. `Env.Past` would not do, since it leaps when a proxy with an old atlas gets a new one.
A restart or a new copy begins the count again.

**Test.** `TestARecordOfTheFutureGoesOnceItHasBeenKeptLongEnough`.
