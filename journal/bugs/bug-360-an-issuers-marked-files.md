# Bug 360: a JWK set with a byte order mark left the withdrawn key valid

State: fixed

Found by: a test of the fixes of bugs 370 and 420, on real proxies with a mock issuer

**How it showed.** An issuer replaced its key, and its new JWK set began with a byte order mark, as a static file that was saved on Windows does. New tokens got 401, and the withdrawn key's got 200.
UTF-16 did the same, and so did a mark before the OpenID configuration.

**Cause.** Bug 420's fix covered files, and not what is fetched. A document that cannot be parsed counts as an issuer that is down, so the known keys stayed.

**Fix.** Both documents are read through package `plaintext`.

**Test.** `TestAnIssuersDocumentsAreReadHoweverTheyWereSaved`.

**What is left.** An answer that is no JWK set at all, such as one bare key or a page of HTML, still counts as an issuer that is down.
