# Bug 47: an endpoint that answered 101 held a try for ever

State: fixed

Found by: the review at 52a7f88

**How it showed.** An endpoint answered `101 Switching Protocols`, and then waited. The try never ended, and kept its connection and its place in the shelf's window.

**Cause.** After a 101, Go hands over the bare connection as the body, and the request's context no longer ends a read of it.

**Fix.** That body is closed unread. The try fails at once, and is repeated as usual.

**Tests.** `TestATryEndsInTimeThoughItsAnswerSwitchesProtocols`, over a real socket.

**Cost.** None.
