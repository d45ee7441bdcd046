# Bug 2503: the status advised `recover` before the atlas would take it

State: fixed

Found by: a tester's lead

**How it showed.** In the first seconds of an outage, the printed command was refused: "is not stranded".

**Cause.** The status goes by the voters, who know after 2 s. The atlas waits for 6.

**Fix.** The command is printed only once the atlas calls the shelves stranded. Until then the status says to ask again.

**Test.** `TestTheAtlasTakesARecoveryAsSoonAsTheStatusAdvisesIt`.

**Cost.** None.
