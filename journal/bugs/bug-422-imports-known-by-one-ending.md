# Bug 422: an import was known only by the ending .jsonl

State: fixed

Found by: two reviews

**How it showed.** `fletch restore x.ndjson` and `fletch restore seats.csv` both said "open …/SHA256SUMS: not a directory".

**Cause.** Any other name was taken for a backup's folder.

**Fix.** On disk, a file is an import and a folder is a backup, whatever their names. In S3 the usual endings decide. A file whose first line is no object is told what an import is.
A pipe is refused, since an import is read twice. So is an empty file, which used to pass, and would have used up the cluster's one restore.

CSV is not imported: only its owner knows which column makes the key, and which are numbers. The manual shows how to convert it.

**Test.** `TestAnImportIsReadHoweverItWasSavedAndNamed`, `TestAFolderIsABackupWhateverItsName`, `TestWhatIsNoImportIsToldWhatOneIs`.

**Cost.** An older backup in S3 whose name ends in `.json` or `.ndjson` needs a `/` at its end.
