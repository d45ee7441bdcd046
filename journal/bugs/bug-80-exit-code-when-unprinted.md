# Bug 80: the command line exited with 1 after a write that succeeded

State: fixed

Found by: the review at 52a7f88

**How it showed.** With its output on a full disk, `fletch call` took effect and exited with 1, as for a refusal. A script would have done it again.

**Cause.** An error of printing was treated like any other.

**Fix.** It exits with 5, and says that the command has succeeded. If the command itself has failed too, that decides the code.

**Tests.** `TestACommandThatCannotPrintDoesNotExitAsIfRefused`.

**Cost.** A new exit code.
