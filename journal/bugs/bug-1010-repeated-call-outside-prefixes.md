# Bug 1010: a token got a value from outside its prefixes by repeating another's call

State: fixed

Found by: a test of procedures from outside

**How it showed.** A strong token's call named `cart/1`, and found `vault/gift-card`. A token for `cart/` read the ID from the cart, sent the same request, and got the card's code.

**Cause.** Only a run checked the keys that it found. A repeat gets the first outcome without a run, from the receipt or by joining the attempt at its origin.

**Fix.** The API compares every outcome's found keys with the token that is about to hear it (`api/exit.go`), which covers both ways and any later one. The answer is 403, and does not name the key.
Putting the prefixes into the fingerprint would have changed a format, and refused the retry of a service whose token has just been replaced.
A user is not checked again: her IDs are hers alone, so she can only get what she was allowed to get then.

**Test.** `TestARepeatedCallShowsNothingOutsideItsTokensPrefixes`.

**Cost.** A comparison of prefixes for each found key.
