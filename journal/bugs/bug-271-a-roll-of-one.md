# Bug 271: the only proxy that was up vouched for its own old disk

State: fixed

Found by: a reading of the recoveries and the operator's advice

**How it showed.** In a story. `recover-atlas` left two voters, of which one was leaving. A token was revoked. The other voter came back on an old disk while the leaving one was paused. It counted as caught up at once, and took the token, also for `confirm-disk`.

**Cause.** Leaving proxies drop out of the roll, so this one was the whole roll, and "all proxies" agreed with it.

**Fix.** If only one proxy would be on the roll, the atlas's leaving voters stay on it. With two voters that are both up, one old disk did no harm.

**Test.** `TestTheOnlyProxyThatIsUpDoesNotVouchForItsOwnOldDisk`.

**Cost.** That proxy refuses clients while the leaving voter is silent.
