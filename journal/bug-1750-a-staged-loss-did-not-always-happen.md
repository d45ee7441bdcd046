# Bug 1750: the test of an ID after a recovery did not always stage its loss

State: fixed

Found by: CI, which failed once in `TestScripts/an_ID_after_a_recovery`

**How it showed.** The script failed after 87 s, which is the time of its verdict. The shortened log had lost its output, so the cause in CI is inferred. With six clusters on two cores, 23 of 100 runs missed the case, in two ways. No ID ran twice.

**Cause.** The script cuts two voters off from the holder, makes a call, and kills the other three, so that the call is lost with its shelf. It then demands 410 for a retry.
- In 21 runs a detour took the call to the two voters before the kill. The recovery kept it, and the retry rightly got the call's own answer. A pause of half a second before the kill showed this in four runs of four.
- In 2 runs no shelf was stranded. The script chose its victims five seconds early, and a young cluster still changes its voters: it did so in that time in 7 of 90 later runs.

**Fix.** The victims are chosen just before the call. The script reads `first` to learn whether the call was lost. If it was, the demand is as before. If not, the retry must get exactly the first answer and change nothing, and the case is staged again, on up to six clusters. A wrong answer fails at once, and only a run that lost the call passes.

`TestScripts` now repeats a failed script's output beside its verdict.

**Options.** Accepting either answer would let the test pass without its case. Cutting the two voters off from everyone would not be certain either, since a relay's TCP would deliver the call once they were back.

**Test.** `test/operators/id_runs_twice.py 70` passed 90 of 90 runs on the same two cores. Eight needed more than one cluster, and one needed four.

**Cost.** About 85 s for each further cluster, beside longer scripts. The product is unchanged.
