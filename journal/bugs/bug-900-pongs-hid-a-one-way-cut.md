# Bug 900: a link's own pongs hid a one-way cut

State: fixed

Found by: `TestMessagesGoAroundABrokenPair`, whose case "a region of two, one way" failed in 3 of 550 runs

**How it showed.** The last messages before a one-way cut were never sent round it. The core's own resends would make up for them, so this cost only time.

**Cause.** Messages that no ping has followed get one once their link has not been written for 300 ms. But the peer that hears nothing pings every 500 ms, and each pong is a write.
If those came just before this end's upkeep, it never pinged, and never found the link overdue.

**Fix.** Such messages also get a ping once the last is 600 ms old. A link that keeps carrying messages has had one by then, so it sends no more packets. The case then passed 1,000 times of 1,000.

**What is left.** A process that is starved for 3 s ends a silent link without having blamed it, and drops what was unconfirmed. With 32 copies on five busy cores that test mostly fails so, and did at 4e26e8ba. That is [bug 1912](bug-1912-a-starved-proxy-drops-messages.md).

**Test.** `TestPongsDoNotPutOffThePingForUnconfirmedFrames`.
