# Bug 361: a file that the command line took was refused through a client or curl

State: fixed

Found by: a test of the fix of bug 420, on real proxies

**How it showed.** `curl --data-binary @shop.star` got 400 for a module with a byte order mark, or in UTF-16. The Go and Python clients refused a token with a final newline, as from a Kubernetes secret,
and all three one with a mark. Go's spent its whole timeout on that.

**Cause.** Only the command line read text through package `plaintext`.

**Fix.** A deploy decodes its body in the same way. Each client trims its token, whether that is fixed or comes from a source.

**Not taken.** A JSON body with a mark is still refused, by a message that names the mark. RFC 8259 forbids sending one.

**Tests.** `TestAModuleIsDeployedHoweverItWasSaved`, `TestATokenThatWasReadFromAFileIsTrimmed`, and its like in the other two clients.
