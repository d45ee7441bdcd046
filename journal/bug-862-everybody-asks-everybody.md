# Bug 862: proxies that cannot catch up keep asking everybody

State: open

Found by: [a start of 480 proxies](first-runs-of-the-target.md) on machines of one core

**How it showed.** The atlas's leader lost its quorum four times in the first 40 s. The fleet then stayed busy with no client: the median machine moved 18,500 packets a second, against 3,700 in another start, and used 0.57 of its core.
The logs had 63,000 lines, and one proxy was still not ready after 150 s. It had lost links to 362 others.

**Cause, as far as is known.** Hubs poll for their regions only while those have a current atlas. A proxy whose lease has run out pings every other each second, for ever, and that takes a link to each.
If the handshakes and packets make answers take over 2 s, none counts. The search for detours may add to it. That network also delays the first packet to a new peer, by seconds if many begin at once.

`TestProxiesThatCannotCatchUpAskEverybodyLessAndLess` shows the pings. That fewer of them would end the state has not been shown.
