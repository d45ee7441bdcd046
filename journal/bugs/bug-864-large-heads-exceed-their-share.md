# Bug 864: a flood of large heads takes more than its share

State: fixed

Found by: `TestHeadsInWholeRecordsLeaveAProxyToItsClients`

**How it showed.** The proxy used 0.91 and 1.00 processors on an idle machine, and up to 1.05 on a busy one. The limit is 0.9, and one run at ccb4af47 had 0.80. Where we looked, clients' p99 rose by 2 ms, and no write failed.

**Cause.** The throttle let through about 7,000 requests a second, at an estimated 69 µs each, and timed only their parsing. The answer's write, the passing on of its seat at the throttle and the waking of the next goroutine were not timed.
Those wake other cores, which costs most where many are idle. So on three shared cores the test passed, at 0.59, though a profile had a third of the time there.

**Fix.** A stranger's write is timed together with the passing on of its seat. It counts for at most 200 µs, since a longer one has waited for its reader. And each wait for the throttle costs 20 µs.
New connections are charged as before, so a crowd arrives no slower.

**Measured.** On three shared cores, 0.59 became 0.41. On all 32 of a busy machine, three runs passed at 0.32 to 0.34. Two of the old build took 0.46 and 0.28 there, and failed for reasons that we did not keep.
No idle machine was to be had, so the 0.9 was not reproduced, and the part that idle cores play is an inference.

**An option that lost.** Keeping the seat until a write really blocks would time it exactly. But handshakes would then hold their seats longer too. Not built.

**Cost.** A proxy answers about 3,500 such requests a second, and not 6,000. Operations do not pass this throttle.

**Test.** `TestAStrangersShareIncludesItsWritesAndItsWaking`.
