# Bug 1241: `==` is an error on a value that is 200 deep

State: fixed

Found by: a test of other fixes from outside

**How it showed.** A stored value of the greatest legal depth was said to be nested more than 200 deep.

**Cause.** A comparison counted its operands from depth 1. The test of bug 1065 stopped two levels short.

**Fix.** It counts from 0, like all else that visits a value.

**Test.** `TestAValueOfTheGreatestDepthEqualsItself`.

**Cost.** None.
