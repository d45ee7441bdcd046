# Bug 319: a rejoin during a change of voters was advised to force, and not to wait

State: fixed

Found by: a reading of the operator's advice

**How it showed.** In a story, with three regions of one proxy. A proxy joined under a used name while an earlier replacement was under way. Every shelf served, but the refusal said that one had too few voters, and offered the old disk or `fletch remove --force`.

**Cause.** A shelf that is changing its voters got the words for one that is stranded.

**Fix.** It says that the voters are being changed, and to ask again once the cluster has settled. What is refused stays the same: if the first replacement never runs, it still takes `--force`.

**Test.** `TestARejoinThatIsRefusedDuringAChangeOfVotersIsToldToWait`.

**Cost.** None.
