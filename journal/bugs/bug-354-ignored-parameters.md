# Bug 354: a request with a misspelt parameter got the answer to another question

State: fixed

Found by: a trial as a new user

**How it showed.** `GET /v1/objects?prefx=order/` listed all keys, to a script that deletes what it lists. `?version=2` returned version 3.

**Cause.** Each handler looked only for what it knew. So `?force=1` meant false, the second of two `key`s was dropped, and a read's `If-Match` and a delete's body were ignored.

**Fix.** One table has every route's parameters, and whether it takes a body. Anything else gets 400, which names what the route does take. A route that is not in the table takes nothing, so a new one cannot forget the check.
The console's pages are exempt. A read may still have `If-None-Match`, since caches add that, and the whole state is a right answer to it.

**Tests.** `TestNoRouteIgnoresAParameterOrABody`, `TestNoRequestGetsTheAnswerToAnotherQuestion`.

**Cost.** A later release's client may send a new parameter only once the cluster's version has it.
