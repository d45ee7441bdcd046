# Bug 2167: brief trouble in S3 ends a restore or a backup

State: fixed

Found by: a stand-in for S3 that breaks a download, or asks to slow down

**How it showed.** One broken download stopped a restore, with the cluster closed. A backup gave up after about 4 s of `503 SlowDown`.

**Cause.** minio retries a request ten times within a few seconds, and never a body.

**Fix.** Requests are repeated until their trouble has lasted for the patience. A download goes on from its last byte, if the file's ETag is the same. Reading it again from the start lost, since a large file on a poor link would never end.

**Test.** `TestADownloadGoesOnWhereItBroke`, `TestAnUploadOutlastsABusyServiceButNotARefusal`.

**Cost.** A service that only answers with errors takes a minute to give up. A backup that has failed still leaves its claim, since an upload of its own may yet arrive.
