# Bug 1750: the test of an ID after a recovery did not always stage its loss

State: fixed

Found by: CI, which failed once in `TestScripts/an_ID_after_a_recovery`

**How it showed.** The script failed after 87 s, which is the time of its verdict. The shortened log had lost its output, so the cause in CI is inferred. With six clusters on two cores, 23 of 100 runs missed the case, in two ways. No ID ran twice.

**Cause.** The script cuts two voters off from the holder, makes a call, and kills the other three, so that the call is lost with its shelf. It then demands 410 for a retry.
- In 21 runs a detour took the call to the two voters before the kill. The recovery kept it, and the retry rightly got the call's own answer. A pause of half a second before the kill showed this in four runs of four.
- In 2 runs no shelf was stranded. The script chose its victims five seconds early, and a young cluster still changes its voters: it did so in that time in 7 of 90 later runs.

**The first fix was a retry.** The script read `first` to learn whether the call was lost, and otherwise staged the case again, on up to six clusters of 85 s each. It passed 90 of 90 runs, of which eight needed more than one cluster, and one four.
We had thought that no cut could be certain, since a relay's TCP would deliver the call once the two voters were back.

**Fix.** The loss is now staged so that it must happen:
- The two survivors are cut off from everybody, so no detour exists. They return at new addresses, which ends every old connection.
- The call is made only once the cluster has missed them, and the shelf still has the same voters. It does not move a short shelf's voters by choice, and `--replace-after 1h` keeps it from repairing.
- The counters are first written while two other voters are paused, so both survivors have them.

The verdict is the original one, with no second chance. `TestScripts` repeats a failed script's output beside its verdict.

**Options.** Accepting either answer would let the test pass without its case.

**Test.** `test/operators/id_runs_twice.py 70` passed 12 of 12 runs, four at a time on four shared cores, and fails without the check of epochs. The product is unchanged.
