# Bug 2261: a backup is not where it says

State: fixed

Found by: moving a backup's folder while it was written, on real processes

**How it showed.** The folder was renamed and made again after the first file. The backup said that 3,520 objects were there, and ended with 0. A backup to `link/../monday` went to `./monday`, where no other program looks for that path.

**Cause.** Nothing looked at a file again once it was stored. `filepath.Join` drops a `..` together with the link before it.

**Fix.** A backup or a salvage ends by listing its folder or prefix, and fails if a file has gone. Paths are not cleaned.
Reading all files again lost: it doubles the traffic, and needs a permission that backups to S3 do not have.

`/srv/app/s3:bucket`, `sftp//nas/a` and `<dest>` passed as local names too, and are now refused. `/srv/app/nas:a` still passes, since it may be a local name.

**Test.** `TestABackupWhoseFilesHaveLeftTheirPlaceFails`, `TestABackupIsWhereTheSystemFindsItsPath`, `TestWhatIsNoPathIsRefusedAndNotRepeated`.

**Cost.** One more listing.
