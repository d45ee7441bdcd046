# Bug 144: one failure of a token source ended a watch for good

State: fixed

Found by: a tester of the clients

**How it showed.** A token expired while the login service restarted. The watch ended with an error, in all three clients, which promise that only a proxy's refusal ends it.

**Cause.** A source's failure is made to look like a refused token, which is right for an operation.

**Fix.** A watch marks its keys stale and asks the source again, with its usual pauses.

**Tests.** `TestAWatchOutlastsAFailureOfItsTokenSource`, and its like in Python's `test_watch.py` and TypeScript's `token.test.ts`.

**Cost.** A watch whose source always fails stays stale until its caller ends it.
