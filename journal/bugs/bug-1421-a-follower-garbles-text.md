# Bug 1421: a follower stored garbled text in a database that is not in UTF-8

State: fixed

Found by: a test of the clients from outside

**How it showed.** In WIN1252, `Zoë` became `ZoÃ«`, and the command ended with 0.

**Cause.** The connection named no encoding, so the server took the bytes for its own.

**Fix.** It names UTF-8. The server converts, or refuses a character that it cannot store.

**Test.** `TestATableHasTheSameTextInAnyEncoding`.

**Cost.** Rows that were garbled stay so until the table is emptied and loaded again.
