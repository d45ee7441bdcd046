# Bug 66: a watch at a proxy that was frozen began with an old state

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation: the watcher's proxy was frozen while states for it waited in the network. A new watch overtook them, and began with a state from before an acknowledged write.

**Cause.** A state that comes down the tree is dated by a stamp of this proxy's, plus a span on its neighbour's clock. After a freeze that sum is too late.

**Fix.** A watcher's first state comes from a read that her own proxy sent after she came. Later states only follow it, so they need no date to be right.

**Tests.** `TestAWatchAtAProxyThatWasFrozenBeginsWithEveryAcknowledgedWrite`. The new read hid what `TestALostValueIsSentAgain` and `TestAnEchoFromBeforeARestartIsNotBelieved` check. Both catch their mutations again.

**Cost.** Up to 20 reads a second at the holder, for each key and proxy, while watchers join. A proxy sends 128 far reads in a tick, so thousands of new keys at once take seconds to begin. A watched sale was not measured.

**Since then** those reads have filled a stadium's holder, and [the proof comes down the tree](../new-watchers.md).
