# Bug 2590: a stale testimony makes a second copy

State: fixed

Found by: reading the code against its argument, before any release had it

**How it showed.** A story leaves an object on two shelves, so a confirmed write can be lost. A partner takes the object and loses that take. The giver fails over, is told so by a fence, and later sends the object to a second partner.
It then fails over again, while both fences are slow.

**Cause.** The giver's log still named the first partner's old door, whose leader still testified to the lost take. The new leader gave the object again at once, before the second partner had said that it had it.
It would also have given one that was out as a guest. The model has one partner and no guests, so it could show neither.

**Fix.** A testimony is only an upper bound. Nothing is given until all partners have answered or testified, and then only if each object is named once and is free to go.
To clear the door at a fence would not do: a leader with old news can name it again, and the door's deposed leader may go on taking.

**Test.** `TestATestimonyOfALostTakeMakesNoSecondCopy` and `TestAPinnedCartIsNotGivenAgainOnATestimony`.

**Cost.** Up to 100 ms more for a failover that needs both a testimony and a late fence.
