# Bug 146: a restore did not name all that the new cluster overruled

State: fixed

Found by: the review at 52a7f88

**How it showed.** The new cluster had an issuer with the same name and ID as the backup's, and other keys. It kept its own, and the command did not say so.

**Cause.** Only an issuer's ID and an endpoint's URL were compared.

**Fix.** All of an issuer is compared, but for keys that it fetches. So are an endpoint's authority, and its secret if the backup has that.

**Tests.** `TestARestoreNamesEachRecordThatItCouldNotTake`.

**Cost.** None.
