# Bug 2802: healthy shelves lost voters in a full cluster, and survivors still passed their share

State: fixed

Found by: a review of [the rules of room](../room.md)

**How it showed.** To make room for a shelf that had lost two voters, others went from five voters to three. And with every proxy at 90%, the loss of two proxies or of a region took a survivor to between 112% and 144% for a while. Its test looked only after two minutes.

**Cause.** A proxy was given the new replica in the plan that took the others from it. It erases those only seconds later, when their shelves have let it go.

**Fix.** No shelf gives up a live voter for another. In the same four cases the peak is now 90%.
A second cause showed only in stories: balance moved a replica to a proxy that had yet to tell its share, and so seemed empty.

**A wrong guess.** We first had proxies report the replicas that they have yet to erase. Once the rest was mended that changed no peak, so it is not in.

**Cost.** If no proxy has room for one more replica, a shelf whose three live voters are in two regions waits, and the next death strands it. The status asks for proxies until then.
[Two runs](bug-1306-survivors-pass-their-memory.md) show that something must give: a proxy's share, another shelf's voters, or this. It costs no write, since all three have each one.

**That cost was taken back.** 86c36ac3 outlived the third death, and a test demanded it. So as a last resort one proxy now takes one replica beyond its share, as it did then, and that test is back unchanged.
The shelf still waits if it has lost a whole region, as bug 1306's test demands. The new test below no longer demands that every proxy stay within its share.

**Tests.** `TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare` now looks all the time.
The first test of [bug 1710](bug-1710-a-limit-on-repairs-strands-shelves.md) demanded that such a shelf outlive the third death. `TestAShelfOfAFullClusterAsksForRoomAndTakesNoOthersVoter` has the same cluster and deaths, but adds a proxy before the third.
