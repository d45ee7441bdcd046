# Bug 860: of two recoveries of the atlas, the loser can leave a member behind

State: fixed

Found by: `TestTwoRecoveriesAtOnceThatGiveEachOtherUpEndInOneCluster`, under other seeds

**How it showed.** Two operators run `fletch recover-atlas` at once, at proxies that cannot reach each other, and each gives the other's proxy up. One cluster comes of it.
But a shelf then has a member that the atlas does not list, which the simulator's checker forbids. That happened under 3 seeds of 40 at 4e26e8ba, and under 7 once dead voters were replaced sooner.

**Cause.** The losing atlas plans a repair before it gives way, and a shelf's leader adds that learner. The winning atlas never hears of the plan.

By our reading the leader would not have dropped that member by itself. Its log had the loser's plan, and so it took the winner's, which was from before both recoveries, for outdated.

**Fix.** There are two parts.
- A proxy that has answered a recovery's claim holds off any other new generation that is lower, for the 4 s that the round can last. Most proxies have answered the winner, so the loser plans nothing meanwhile.
- That wait is bounded, and even a single recovery can lose a plan that a stopped leader had begun. So the controller notices a shelf that has followed a plan of an earlier generation which it does not know.
  It lists that plan's newcomers as former voters, and gives its own plan a new version.

**An option that lost.** The second part alone converges, but the checker would have had to excuse the time in between. It is unchanged.

**Cost.** If the higher bidder dies or gives up, the other recovery's atlas takes up to 4 s longer to spread.

**Tests.** `TestTheRivalThatLosesLeavesNoLearnerBehind` tries twenty seeds. `TestAShelfThatFollowedALostPlanIsPlannedAgain` has the second part.
