# Bug 860: of two recoveries of the atlas, the loser can leave a member behind

State: open

Found by: `TestTwoRecoveriesAtOnceThatGiveEachOtherUpEndInOneCluster`, under other seeds

**How it showed.** Two operators run `fletch recover-atlas` at once, at proxies that cannot reach each other, and each gives the other's proxy up. One cluster comes of it.
But a shelf then has a member that the atlas does not list, which the simulator's checker forbids. That happened under 3 seeds of 40 at 4e26e8ba, and under 7 once dead voters were replaced sooner.

**Cause.** The losing atlas plans a repair before it gives way, and a shelf's leader adds that learner. The winning atlas never hears of the plan.

**What is not known.** The checker stops the story there. So we have not seen whether the leader drops that member by itself, nor checked a history beyond that point.

`TestTheRivalThatLosesLeavesNoLearnerBehind` tries twenty seeds.
