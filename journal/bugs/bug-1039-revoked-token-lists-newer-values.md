# Bug 1039: a revoked token listed values that were written after its revocation

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** 200 listings waited for their token's turn. They were served for 27 s after the revocation was confirmed, with new values. A profile was served too, and a waiting read of a feed kept its connection.

**Cause.** A token was judged as its request came. Only the feeds' handler judged it again.

**Fix.** Every route that only asks a question has its token judged again once the answer is made (`api/exit.go`). Those whose answers come from other proxies first get a second proof, since a proxy that was frozen
during the request has not heard of the revocation. And a revoked token's connection is closed even while such a question is under way.

**Test.** `TestATokenThatIsRevokedDuringAQuestionGetsNoAnswer`, which goes through all routes, `TestWhatOtherProxiesHaveToldLeavesOnlyAfterAnotherProof` and `TestARevokedTokensConnectionDoesNotOutlastASlowQuestion`.

**Cost.** A page of a listing or a feed, `where`, and a question about follow-ups take one more round trip to the farthest voter of a shelf. They keep a quarter of their timeout for that, and at most a second. Gets, writes and calls pay nothing.
