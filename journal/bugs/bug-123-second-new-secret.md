# Bug 123: a second new secret ended an endpoint's first at once

State: fixed

Found by: a tester of the clients

**How it showed.** After `fletch endpoint set --new-secret` twice, as after an unknown outcome, the receiver rejected every message.

**Cause.** An endpoint had room for one former secret, and overwrote it while it still counted.

**Fix.** It keeps a list, each with its own end. A ninth replacement within a day is refused. Removing the endpoint ends all its secrets.

**Tests.** `TestAReplacedSecretSignsOnThoughItsSuccessorIsReplacedToo`, `TestEachReplacedSecretSignsForItsOwnDay`.

**Cost.** The atlas's format has changed. A message has up to nine signatures.
