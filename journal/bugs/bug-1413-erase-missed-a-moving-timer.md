# Bug 1413: `erase` missed a timer whose carrier kept moving

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** Eight proxies wrote a block under `--placement pull`. It carried the timers of six carts. `erase` deleted one or two of those before their timers had run.

**Cause.** Shelves answer a listing at different moments. The timer moved from one that had yet to answer to one that had.

**What failed.** A shelf withheld its answer while the timer was in a parcel, and `erase` listed four times. Two runs in seven still missed one, since a giver that waits for its parcel to be taken then says that it has nothing.

**Fix.** For 5 s, a shelf still lists a call that has left it, if the listing is for one of its keys and it is not due. None of 14 runs then missed one. [Bug 1483](bug-1483-erase-misses-a-moving-timer.md) is what is left.

**Cost.** A leader keeps up to 1 MiB of such calls. One that an admin drops just after a move stays in a listing by key for those 5 s.

**Test.** `TestAListingOfAKeysCallsHasOneThatMovesMeanwhile`.
