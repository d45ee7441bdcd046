# Bug 101: `remove` shut out running proxies that were still handing over

State: fixed

Found by: a tester of the operators' commands

**How it showed.** An operator asked a shelf's voters to leave, and then removed them without `--force`. Each removal was accepted, and the shelf was gone with its objects.

**Cause.** `remove` refused only a proxy that is up. One that is leaving is never called up or down, and the guard of [bug 31](bug-31-remove-of-a-needed-voter.md) counted it as a live voter.

**Fix.** The controller refuses while a leaving proxy still reports. The guard, which joins pass too, counts only voters that are up and vote in every configuration: the planned ones may still be empty.

**Test.** `TestAProxyThatIsLeavingIsRemovedOnlyOnceItIsDead` and `TestVotersThatAreAllLeavingAreNotShutOut`.

**Cost.** A join under the name of a proxy that is handing over may wait until that is done.
