# Bug 880: a feed's questions raced with their page

State: fixed

Found by: `fletch-lab run --feed`, with proxies that were built with the race detector

**How it showed.** Three proxies reported a data race in `askAll` within one run of a minute. No answer was wrong, and no proxy crashed.

**Cause.** The goroutines that ask for records read the variable that had the page's context. Their parent assigned a shorter context to it after it had started them.
An interface is two words, so a reader could get half of each. The package had no test of its own for the detector to watch.

**Fix.** The shorter context has its own variable.

**Test.** `TestAQuestionOutlastsItsPage`, under `make race-shell`.
