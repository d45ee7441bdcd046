# Bug 1020: `fletch put` into a closed pipe takes effect, but does not exit with 5

State: open

Found by: a test of the clients from outside

**How it showed.** It died of SIGPIPE. Into a full device it exits with 5, as its help says.

**Cause.** Only `fletch serve` handles that signal.

**Fix.** None has been tried. Every command that prints without end must first be seen to stop at a failed write.

**Test.** `TestAPutIntoAClosedPipeSaysThatItSucceeded` is expected to fail.
