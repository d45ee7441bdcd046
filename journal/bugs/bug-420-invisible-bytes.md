# Bug 420: sound files and tokens were refused, often for a false reason

State: fixed

Found by: a review that used Fletch among other people's programs and files

**How it showed.** Saved with a byte order mark, as Windows PowerShell does, a token was "unknown or revoked" and an import had an invalid character. Of two authorities in `--ca`, the first was skipped without a word.
UTF-16 failed too. So did a variable with a final newline, as from a Kubernetes secret.

**Cause.** A dozen places each read bytes and took them for text.

**Options.** Guessing an encoding without a mark could misread a file silently, so only a mark counts. Refusing all that is not UTF-8 in the reader would have refused certificates with a Latin-1 comment, which worked.
Trimming each variable where it is read would have missed those that the S3 and tracing libraries read.

**Fix.** Package `plaintext` reads through `unicode.BOMOverride`. The command trims every `FLETCH_`, `AWS_` and `OTEL_` variable once, at its start.
PEM files lose every mark, since `cat` leaves one in the middle. Malformed JSON in a file is reported with its line, and no longer with a hint about the shell's quotes.

**Test.** `TestFilesAreReadHoweverTheyWereSaved`, `TestAProxyFindsItsJoinTokenHoweverItWasSaved`, `TestACertificateAndItsKeyAreReadHoweverTheyWereSaved`, `TestEveryAuthorityOfAFileSavedOnWindowsIsTrusted`, `TestAnImportIsReadHoweverItWasSavedAndNamed`.

**Cost.** The Go client depends on `golang.org/x/text`. In UTF-16, half a surrogate pair becomes U+FFFD. Files that libraries open themselves, such as `~/.aws/credentials`, are read as those read them.
