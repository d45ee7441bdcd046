# Bug 1019: a message that got 200 with a long head is sent again and again

State: fixed

Found by: a test of the clients from outside

**How it showed.** An endpoint answered 200 with over 16 KiB of headers, and had four tries in 10 s.

**Cause.** The sender bounds an answer's head, and Go's transport then gives an error without the status.

**Fix.** The limit is 300 KiB, about what browsers and curl accept, and the manual states it. Beyond that a 200 still counts as a failure. Reading the status alone would take an HTTP client of our own.

**Test.** `TestAnAnswerWithALongHeadTakesItsMessage`.

**Cost.** Endpoints that all answer with the longest heads can make a proxy read 75 MiB at once, on its 256 connections.
