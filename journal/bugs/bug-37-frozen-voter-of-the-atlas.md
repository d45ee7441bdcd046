# Bug 37: a `recover-atlas` that was broken off left a voter frozen for good

State: fixed

Found by: the review at 52a7f88

**How it showed.** The recovering proxy was cut off after it had frozen its own replica, and the old group elected a leader after all. A second run said that the atlas needed no recovery. The cluster never settled, and a leave that needed that voter never ended.

**Cause.** A frozen replica hears nothing, not even that it has been replaced, and nothing ever thawed it.

**Fix.** A replica that has been frozen for 8 s asks for a leader, and thaws if a quorum confirms one after that question. A recovery now repeats its freezing round until two in a row find the same freezes, so all old replicas were frozen at one instant. After that instant no quorum can confirm a leader, so none thaws. No clock enters into that.

**Tests.** `TestAnAtlasThatNeedsNoRecoveryHasAllItsVoters` and `TestAProxyThatABrokenOffRecoveryFrozeCanVoteInTheAtlasAgain`. Against a wrong thaw: `TestTheOldAtlasStaysFrozenWhileTheResultOfARecoveryIsHeldUp` and `TestARecoveryOfTheAtlasEndsOnlyOnceNoReplicaHasThawedBetweenTwoRounds`.

**Cost.** One more round trip in `recover-atlas`. `AtlasRequest` has a new field, and `AtlasCopy` a changed one.

**An attempt that failed.** The first fix trusted a leader's lease, and a round that lasts 4 s at most. A machine that is frozen with its clock breaks both.
