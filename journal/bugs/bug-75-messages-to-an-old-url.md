# Bug 75: messages still left for an endpoint's old URL

State: fixed

Found by: the review at 52a7f88

**How it showed.** With eight endpoints and a slow one, 32 of 64 messages left for the old URL seconds after an admin had moved or removed the endpoint, or dropped them.

**Cause.** A shelf began 64 tries, and the shell had fewer connections. The rest waited in the shell, with the URL and the secret that they began with, where the core could not call them back.

**Fix.** The queue is now in the core, in `followup.Outbox`, which all shelves of a proxy share in order. A try gets to the shell only when there is a connection for it, and only if its shelf still has the message then. The shell has no queue of its own. A try that has begun still ends where it began, within 15 s.

**Tests.** `TestNoMessageLeavesForAURLAfterAnAdminHasStoppedThat`, `TestAMessageThatIsDroppedWhileItWaitsForAConnectionNeverLeaves`.

**Cost.** A connection is idle for one round between two tries. Not measured.
