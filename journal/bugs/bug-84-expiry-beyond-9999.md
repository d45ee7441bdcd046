# Bug 84: `/v1/caller` answered 500 to a user whose token was accepted

State: fixed

Found by: the review at 52a7f88

**How it showed.** An issuer gave `exp` in milliseconds. Its tokens in effect never expired, and `/v1/caller` could not encode the date.

**Cause.** Dates up to the year 36812 were accepted, and JSON times end with 9999.

**Fix.** Such a token gets 401, which says that `exp` must be in seconds.

**Tests.** `TestAUserWhoseTokenIsAcceptedIsToldWhoSheIs`, and a case among the refusals of `internal/shell/users`.

**Cost.** An issuer that gives milliseconds must be mended before its users are served.
