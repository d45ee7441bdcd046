# Bug 325: `fletch recover` said that no voter answers while it fetched from two

State: fixed

Found by: a tester of the recovery

**How it showed.** With 80 MB on a shelf and distant survivors, the command gave up after 20 s, and advised stopping all voters and `--assume-stopped`. That would have lost the good replicas.

**Cause.** A shelf was reported as unfenced until a voter's whole replica had been fetched and decoded.

**Fix.** It is not reported while a constant voter that is still awaited has sent a part. If that voter dies half way, it is reported again once the atlas calls the voter absent. The fence itself is as it was.

**Test.** `TestAShelfWhoseVoterIsSendingIsNotCalledUnfenced`.

**Cost.** None.
