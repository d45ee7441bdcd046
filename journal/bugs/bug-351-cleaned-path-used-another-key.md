# Bug 351: behind nginx, an operation used another key

State: fixed

Found by: a review among other people's programs

**How it showed.** With `proxy_pass http://proxies/;`, `fletch put /config/x` overwrote `config/x`, and reported success for the key that it had been given.

**Cause.** The clients put keys in the path. nginx decodes a path, merges its slashes and resolves its dots. By the same steps, a delete of the key `../tokens/admin` would reach another route.

**Options.**

| | |
|---|---|
| Forbid keys that cleaning would change | They are stored already, and URLs make good keys |
| Escape twice, or encode keys in base64 | Proxies of the first release would not understand it |
| Only check the key in the answer | The wrong object has been written by then |
| Use `?key=` only for awkward keys | Which keys are awkward depends on the server in between |
| Always use `?key=` | Chosen. The first release takes it too, so it protects during an upgrade |

That leaves names in paths, and servers that change more than paths, such as by folding case. A list of known changes would never be complete. So each request repeats its target in
`Fletch-Target`, and the proxy refuses one whose decoded path or query differs, before any effect. Names have no `?name=` on older proxies, so the clients refuse to send one with a slash or the like, which no real name has.
Last, they check that an answer names what was asked. That also catches a balancer's own JSON page with status 200, which the Go client had taken for a write at version 0.

A browser asks before it sends a new header, and an older proxy says no. So a page sends `Fletch-Target` and `Fletch-Sent` only once it has seen `Fletch-Epoch`, which appears at cluster version 2, when no older proxy is left.

**Tests.** `TestAServerThatCleansPathsMakesNoOperationUseAnotherKey` with real nginx and HAProxy, `TestARequestThatWasChangedOnItsWayIsRefused`, `TestAnAnswerAboutSomethingElseIsAnError`, `TestANameThatCouldBeCleanedIsNotSent`, and their like in the other two clients.

**Cost.** Each request carries its target twice, and the proxy compares the two. A balancer can no longer route the clients' requests by a key in the path.

**What is left.** A program that puts an awkward key in the path itself, as the first release's clients do, can still be sent astray. A proxy cannot tell the cleaned request from an honest one.

> A: a client writes `config/x`, at `/v1/objects/config/x`. B: it writes `/config/x`, and a server merges the slashes.
> The proxy gets the same bytes. It must write `config/x` in A, so it does in B.
