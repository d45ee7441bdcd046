# Bug 1625: brackets nest less deep than the limit says

State: open

Found by: a test of procedures from outside

**How it shows.** A module with brackets that are nested about 75 deep is refused with "excessive nesting". The table of limits allows 500 for expressions. It breaks PROC-N5.

**Cause.** The interpreter's parser stops at 1,000 levels of its own, and a bracket takes 13 of those.

**Fix.** None was tried. That limit is a constant of the parser, so it would take a fork.

**Test.** `TestBracketsNestAsDeepAsOtherExpressions` is expected to fail.
