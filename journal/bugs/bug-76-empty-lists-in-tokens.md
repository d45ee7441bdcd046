# Bug 76: an empty list of prefixes or procedures made a token that may touch everything

State: fixed

Found by: the review at 52a7f88

**How it showed.** A token made with `"prefixes": []`, or in Go with `Procedures: []string{}`, changed a key that it should not have.

**Cause.** The API took an empty list of prefixes for none given, and the Go client left out both lists when they were empty.

**Fix.** The API refuses either list if it is empty or `null`, and an empty one in an import too. The Go client sends a list that is empty. Only a list that is left out, which in Go is nil, means no limit.

**Tests.** `TestAnEmptyListGivesATokenNoRights`, `TestATokenWithAnEmptyOrNullListIsRefused`.

**Cost.** None.
