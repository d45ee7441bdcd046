# Bug 1020: `fletch put` into a closed pipe takes effect, but does not exit with 5

State: fixed

Found by: a test of the clients from outside

**How it showed.** It died of SIGPIPE. Into a full device it exits with 5, as its help says.

**Cause.** Only `fletch serve` handles that signal.

**Fix.** A command ignores the signal from when it prints its answer. It then exits with 5, and says nothing, so that `| head` stays quiet. Ignoring it from the start would keep `fletch dev` running without a reader.

**Test.** `TestAPutIntoAClosedPipeSaysThatItSucceeded`.

**Cost.** None.
