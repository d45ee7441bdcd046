# Bug 1019: a message that got 200 with a long head is sent again and again

State: open

Found by: a test of the clients from outside

**How it showed.** An endpoint answered 200 with over 16 KiB of headers, and had four tries in 10 s.

**Cause.** The sender bounds an answer's head, and Go's transport then gives an error without the status.

**Fix.** None has been tried.

**Test.** `TestAnAnswerWithALongHeadTakesItsMessage` is expected to fail.
