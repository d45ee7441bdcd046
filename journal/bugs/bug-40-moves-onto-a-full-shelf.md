# Bug 40: objects moved onto a shelf that had no room

State: fixed
Found by: the review at 52a7f88

**How it showed.** One job went over many objects at one proxy, with a token that may only read. They followed it, and took that proxy from 70% of its share to 258%, and beyond `--memory`.

**Cause.** No move asked how full its taker was.

**Fix.** Shelves tell their pressure: to neighbours with their load, and to others when asked whether they serve. A shelf at 70% or more gets no object that follows a user, migrates or is shed.
What its operations need is lent, also within a region, and goes home afterwards. Under `pull` the operation goes to its object instead.
Busy objects that meet at the centre, and those of a shelf that retires, still move.

**Tests.** `TestObjectsDoNotFollowAUserOntoAShelfThatHasNoRoom` and `TestReadsDoNotGatherARegionsObjectsOnAShelfThatHasNoRoom`. `test/fillmemory/run.sh gather 10 3`, at 0de6b2c4, is the case on 30 real proxies.

**Cost.** From 70% on, an operation on objects of several shelves moves them twice. At most 256 KiB a second follow their users from one shelf to another. `Load` and `InService` have a new field.

**What failed.** To stop only the moves that follow users left 122%, since operations on several keys gather objects too. And without the limit of 256 KiB,
all the objects that had waited for room left as soon as the taker was at 69%, and filled it (`TestThoseWhoHoldMostReceiptsGiveWayFirst`).
