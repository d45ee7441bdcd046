# Bug 1043: abandoned reads of a feed take a proxy past its memory

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** A read-only token sent 150 waiting reads a second, each with 60 KB of headers, and hung up after a second. An empty proxy with 512 MiB reached 1,123.

**Cause.** The wait heeded only its timeout. And a connection that was closed for another stopped counting at once, though its handler kept the large buffer.

**Fix.** A wait for a change, for a page's room or for a listing's turn ends when the connection is closed, or within 250 ms of a hang-up (`Connection.WhileWanted`).
The request is still answered, since a client may close only its own half. A large buffer counts until its handler has returned (`admit.Buffers`). The same run now reaches 239 MiB.

**Tests.** `TestAWaitingReadOfAFeedEndsWithItsConnection` and `TestIdleConsumersKeepNobodyWaitingAndEndWhenUnwanted`.

**Cost.** A client that closes its half early gets an empty page instead of a wait, or 429 if it had to queue. Only Linux tells of a hang-up.
