# Bug 1049: a follower on a narrow link never gets a page

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** With a backlog of 19 MB and a link of 4 Mbit/s, `fletch feed follow` took 47 MB in 100 s, and wrote no line.

**Cause.** The proxy allowed 10 s for a whole answer, and the Go client 12 s for an attempt, however steadily the bytes moved.

**A fix that failed.** With the proxy alone mended, the run was unchanged, since the client then gave up.

**Fix.** The proxy allows 10 s for each 64 KiB. The Go client waits for a page while it keeps arriving, as for a step of a backup. The follower now has all 112,000 changes after 39 s, with the default timeout.

**Tests.** `TestAnAnswerThatIsTakenSteadilyIsNotCutOff` and `TestAPageOfAFeedIsWaitedForWhileItKeepsArriving`.

**Cost.** A slow client keeps its answer's room for longer. It still loses that after a second if others need it. A deadline of the caller's own still ends a read.
