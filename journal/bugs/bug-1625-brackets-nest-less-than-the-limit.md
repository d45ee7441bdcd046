# Bug 1625: brackets nest less deep than the limit says

State: fixed

Found by: a test of procedures from outside

**How it shows.** A module with brackets that are nested about 75 deep is refused with "excessive nesting". The table of limits allows 500 for expressions. It breaks PROC-N5.

**Cause.** The interpreter's parser stops at 1,000 levels of its own, and a bracket takes 13 of those.

**Fix.** The table was wrong, and now has a row for brackets. That limit is a constant of Starlark's parser, which has always refused these modules, so to raise it would take a fork.

**Test.** `TestBracketsNestAsDeepAsTheReferenceSays` has 75 taken and 76 refused. It replaces a test that asked for 500. `TestTheReferenceHasEveryLimit` ties that number to the table.

**Cost.** None.
