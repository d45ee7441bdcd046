# Bug 2161: a remote place is taken for a path

State: fixed

Found by: giving commands the names that other programs make, on real processes

**How it showed.** `fletch backup s3:/backups/monday`, which is what libraries for paths make of the URL, filled a local folder `s3:` and ended with 0. `feed follow --to "host=db password=sesame"` wrote the feed into a file of that name.

**Cause.** Only a name with `://` counted as remote.

**Fix.** One function, `place.Local`, checks each name that a command writes to: backups, salvages, followers' files and cursors, an import's progress, exported authorities, JUnit reports and data folders. Its errors never repeat the name.
It goes by shape and not by a list of schemes, which the next driver would outdate: a colon or `=` before the first slash, a folder that ends in a colon, a `~`, a variable, stray quotes. A date with a time keeps its colons.

Mending `s3:/` to `s3://`, or connecting by a `key=value` string, lost. Each guesses, and covers one form of dozens.

**Test.** `TestWhatIsNoPathIsRefusedAndNotRepeated`, `TestNoCommandTakesARemotePlaceForALocalOne`, `TestAnAddressThatCannotBeUsedIsNotRepeated`.

**Cost.** A local name like `day=1/orders.jsonl` needs `./` in front. What exists already can still be read, and a proxy still starts on it.
