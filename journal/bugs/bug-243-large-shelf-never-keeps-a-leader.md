# Bug 243: a large shelf never kept a leader

State: fixed

Found by: a tester of the core

**How it showed.** Three proxies, one shelf with 2,000,000 small objects. Its holder was paused for 2 s. After 90 s no shelf had a holder, and the large one was in term 74.

**Cause.** A term began by copying and sorting every key, in one round of about 2 s. The leader sent no heartbeat meanwhile, in any group, so it was deposed, and its successor did the same.
Other rounds grew with the shelf too: a snapshot, a backup's marker, the report of a shelf of stubs, the start of a retirement, and all work on forwards, of which a retiring shelf has one for each object.

**Fix.** Packed objects are kept in order, in pages that never change, so drafts, snapshots and walks share them. The draft's separate order of keys is gone. Forwards are a copy-on-write B-tree,
and a bounded number have their turn each second. A state counts the objects that have values.
A copy still takes a step for each page, and for each object that is unpacked: those in recent use, visitors, carriers of follow-ups, and those over 16 KiB.

**Test.** `TestNoRoundOfALeaderGoesOverAWholeShelf`.

**Cost.** Finding an idle or absent object, or a forward, is a search and no longer a hash. Packing or unpacking copies a page of up to 2 KiB. A sweep keeps alive the old states of the idle objects that it has yet to reach.

**Not done.** Patience that grows after short terms. Suspicion, the leader's own timeout and the return of leadership to its home would each have to learn of it,
and leaders that die one after another would be replaced more slowly.
