# Bug 1008: an import will not go on once its last key is deleted

State: fixed

Found by: a test of feeds and imports from outside

**How it showed.** After Ctrl-C the shop deleted the last voucher that had been imported. The same command said to delete the progress file, and that brought deleted vouchers back. The converse held too: another cluster that happened to have that key skipped all earlier rows.

**Cause.** The import guessed from one key's present version whether this was its cluster.

**Fix.** The progress file has the cluster's ID, a digest of the founder's key that the status now gives. The guess remains only for files and proxies of 4fe11fcb, with advice that revives nothing.

**Test.** `TestAnImportKnowsItsClusterWhateverBecameOfItsKeys`.

**Cost.** One more request at the start.
