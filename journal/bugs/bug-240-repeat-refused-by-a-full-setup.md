# Bug 240: once the setup was full, the repeat of a command that had succeeded got 400

State: fixed

Found by: a tester of the clients

**How it showed.** An endpoint was registered, deploys filled the setup, and the same request with the same ID was refused. So was the repeat of an issuer's registration, also when the issuer had gone down since.

**Cause.** As in bug 212, the proxy judged the request before anybody looked at its ID.

**Fix.** If the atlas remembers the ID, the proxy leaves the question of room to the atlas's leader. The repeat of a registration that succeeded fetches no keys, and names those that are known.

**Test.** `TestARepeatSucceedsThoughTheSetupIsFullAndTheIssuerDown`.

**Cost.** None.
