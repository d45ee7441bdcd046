# Bug 266: a recovery could take a live object for lost

State: fixed

Found by: the fixer of bug 254, by reading

**How it showed.** In a test of the package, not on real proxies. A live shelf answered a round, gave an object away, and lost its watch, as it does with a change of leader. A repeat of the request then reached it,
while the successor used the first answer. The taker answered the next round before the parcel came. The plan reported the object lost, and made a second, empty copy of it.

**Cause.** An answer said since which round its shelf had watched. But one round can have two watches, and the second had not seen the give.

**Fix.** A live shelf's answer has its term and a count of its inventories. A round is conclusive only if each answer directly follows the one that the successor has from the round before.

**Test.** `TestARepeatedRequestThatStartsANewWatchHidesNoMove`.

**Cost.** One more round in that case. An answer is read again from its start after a change of leader.
