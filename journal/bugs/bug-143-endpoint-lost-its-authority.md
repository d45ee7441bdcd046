# Bug 143: a new secret cleared an endpoint's authority

State: fixed

Found by: a tester of the operators' tools

**How it showed.** After `fletch endpoint set NAME URL --new-secret`, an endpoint with a private authority was checked against the system's roots, which do not vouch for it.

**Cause.** The API replaces an endpoint's URL and authority as a whole, and the command sent an empty one.

**Fix.** Without `--endpoint-ca` the command sends the authority that the endpoint has. `--endpoint-ca ''` clears it.

**Tests.** `TestAnEndpointKeepsItsAuthorityUnlessItIsGivenAnother`.

**Cost.** One more request. Of two admins who change one endpoint at once, the later still wins.
