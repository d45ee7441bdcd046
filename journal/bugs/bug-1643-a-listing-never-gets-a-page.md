# Bug 1643: a listing with values never gets a page over a slow link

State: fixed

Found by: a test of the operator's tools, on real processes

**How it showed.** Over 500 kbit/s, `fletch list --values` printed nothing, and said that no proxy had answered. `--timeout 2m` did not help.

**Cause.** That of [bug 1049](bug-1049-follower-on-a-narrow-link.md): a page has up to 1 MiB, and the Go client gave each attempt 12 s at most.

**Fix.** It waits for a listing's page too while that keeps arriving. The same listing of 2 MB takes 36 s. The other two clients were not tried.

**Test.** `TestAPageOfAListingIsWaitedForWhileItKeepsArriving`.

**Cost.** A listing can outlast the client's timeout. A deadline of the caller's own still ends it.
