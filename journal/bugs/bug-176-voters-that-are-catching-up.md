# Bug 176: a voter was shut out while the others were catching up

State: fixed
Found by: a tester of the fixes of the core

**How it showed.** By reading, and then in a story. Two of a shelf's five voters were up, but far behind. A join under the name of a third was admitted, which leaves only two that are caught up.

**Cause.** The guard of [bug 101](bug-101-remove-of-a-leaving-proxy.md) counts the voters that the atlas calls up. The atlas does not know which of them are still being rebuilt.

**Fix.** The controller also asks each shelf's last report. It refuses a join under a used name, or a removal without `--force`, if that proxy is a healthy voter and the other healthy ones are no majority.
A report is about a second old, and a shelf whose leader is silent is judged by the atlas alone, as before.

**Test.** `TestAJoinDoesNotShutOutAVoterWhileOthersCatchUp`.

**Cost.** Such a join waits until the others have caught up.
