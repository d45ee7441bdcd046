# Bug 1331: `str`, `repr`, `max` and `min` refused a value that is 200 deep

State: fixed

Found by: a test of the fix of bug 1241

**How it showed.** They said that a legal value was nested more than 200 deep. So did `format`.

**Cause.** The meter visits all arguments as one tuple, and counted that as a level.

**Fix.** That visit allows one level more.

**Test.** `TestBuiltinsTakeAValueOfTheGreatestDepth`.

**Cost.** None.
