# Letting only a region's survivors count: safe, but not built

## The problem
After a region is lost, a shelf may have three live voters. If one restarts before there is a fourth, it is unsure, and the shelf waits for an operator ([bug 33](bugs/bug-33-restart-after-a-lost-region.md)).
The two sure ones cannot know that it has not, together with the lost two, committed something and forgotten it.

## The options
The three could commit that only they count. `spec/rejoin.pml` has two forms of that, with two old disks. It models the time after that commit, and not the change itself.

| A quorum is | Gains | Spin |
|---|---|---|
| all three, sure or not (`SURVIVORS=3`) | any restarts, even a power cut | holds |
| two sure survivors and any third voter (`SURVIVORS=2`) | one restart at a time | holds |
| either, or else any three sure voters, as today (`BREAK_ONLY_SURVIVORS`) | | **loses a write,** with one old disk |

## Why neither is built
The last line shows that the lost region must not count on its return, until the survivors have agreed. Two of those share a region.
Suppose that Tokyo's cut ends just as Osaka's begins. Today Seoul's voter and Tokyo's two go on. Under either rule they wait for Osaka, and if that never returns, the shelf needs a recovery.

So the rule trades one outage for another. The new one strikes with one region down at a time, where we promise to serve, and `confirm-disk` does not end it.
Once the lost proxies are removed there is no such trade, and [the groups do without them](bugs/bug-1470-a-removed-voter-is-waited-for.md).

## A farewell
A voter that stops gracefully could tell the live ones what its disk has, and count as sure if it returns with just that. In between it cannot have become sure without them, so it has forgotten nothing.
That holds in `spec/region.pml` (`FAREWELL`), until an operator may confirm a disk (`CONFIRM`):

> A: the voter stops, and later starts on its own disk. B: in between it runs, cut off with the region that seemed lost. Its disk is truthfully confirmed, they commit a write, and it is restored to the farewell.

To be safe, `confirm-disk` would have to wait for those who heard the farewell, and so fail just when they are gone. It was not built.
