# Bug 196: one old disk in a bare majority admitted a revoked token

State: fixed

Found by: a tester of the fixes of catching up

**How it showed.** Two proxies of five were down while a token was revoked. They returned with a third, whose disk was a copy from before. While the other two were slow to answer, they admitted the token, and its writes committed.

**Cause.** [Most proxies](bug-100-proxies-that-were-away-together.md) vouched for an atlas even if they had just started. Two majorities may share only one proxy, and that may have the old disk.

**Fix.** A pong says that its sender is unsure until that has caught up since its start, or an operator has confirmed its disk. Up to two unsure proxies are taken to have forgotten.
They and the silent ones together must not be most, unless all proxies answer. The word of the atlas's leader counts as before.
Since the second fix of [bug 3](bug-03-outdated-voters.md), that is enough only for elections. For a token, no unsure proxy counts unless all answer.

**Test.** `TestProxiesThatMayHaveOldDisksMustBeMoreThanMost`.

**Cost.** Availability, only while the atlas has no leader: proxies that have restarted need up to two more than a majority. After a power cut everywhere that is all of five, five of six, or seven of ten, or else `fletch confirm-disk`. The pong has a new field.
