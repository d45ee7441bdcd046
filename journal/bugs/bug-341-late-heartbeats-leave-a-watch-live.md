# Bug 341: a watch stayed live while its heartbeats fell further and further behind

State: fixed

Found by: a tester of the clients

**How it showed.** Behind a link whose delay kept growing, a watch was never silent for 3 s. All three clients called it live until an event arrived, though it could lack a write that was acknowledged long before.

**Cause.** Only a late event made the keys stale. Late heartbeats did not, or [a slow caller would be told `stale` and `live` for ever](../watches.md).

**Fix.** A heartbeat that is over 3 s late makes them stale if the client waited over 100 ms for it. Those that a slow caller held up are at hand, and still do not count.

**Test.** `TestLateHeartbeatsMakeAWatchStaleUnlessItsCallerHeldThemUp` in `client/watch_test.go`, `test_it_is_stale_while_its_heartbeats_alone_are_late` in Python, and "is stale while its heartbeats alone are late" in TypeScript.

**Cost.** A quiet watch that stays behind now starts a new stream, as a busy one did. Behind a link that is about 3 s late, a quiet watch may say `stale` and `live` in turn. Behind one that stays later, it gives up a stream that still brought states. A client whose clock runs over 0.1% fast is now and then stale for some seconds.

**Failed attempt.** The comment of the Go client's `Watch` was weakened to match. It is restored.
