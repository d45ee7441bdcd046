# Bug 500: a new issuer waits for stranded shelves, as if it revoked something

State: fixed

Found by: `TestARevocationNamesTheShelvesThatItHasNotReached`, once quicker plans had shifted its timing

**How it showed.** While a shelf was stranded, adding an issuer timed out with "the revocation is in force, but is not confirmed". The issuer had been added.

**Cause.** The controller asked the *new* atlas whether the command revokes anything. The issuer is in that one, so the command looked like its replacement.
That was hidden unless a real revocation went into the same version.

**Fix.** The controller notes the answer before it carries the command out.
