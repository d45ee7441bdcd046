# Bug 36: `fletch recover` in two regions froze a shelf, and waited without saying why

State: fixed

Found by: the review at 52a7f88

**How it showed.** One of three regions was lost, and one more proxy. `fletch status` advised `fletch recover`, which was accepted. Ten minutes later the shelf had no successor, and its voters could no longer bring it back.

**Cause.** A successor needs three regions. The command did not ask for that, and only a successor reported what a recovery waits for.

**Fix.** The command is refused while proxies are up in fewer than three regions, and `fletch status` says to start or join one in a third. If a region is lost just after the command, both say so, and the recovery goes on once there are three again.

**Tests.** `TestARecoveryInTwoRegionsEndsOrIsRefused` and `TestNoRecoveryIsAdvisedInTwoRegions`.

**Cost.** None.
