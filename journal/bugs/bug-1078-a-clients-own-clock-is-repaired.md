# Bug 1078: a service whose own clock was put right was refused all writes

State: fixed

Found by: a test of wrong clocks on real processes

**How it showed.** A service's clock was two minutes slow, which its client corrected for. Once the clock was put right, every ID was two minutes ahead.

**Cause and fix.** Those of [bug 1077](bug-1077-clients-keep-a-wrong-time.md). A client also doubts its correction once its wall clock has moved by over 10 s against its monotonic one.
It could not just count on the monotonic clock, which may stop while a device sleeps.

**Tests.** `repair.test.ts` and `test_clock.py`. A Go test cannot step its own wall clock, so that half of the rule is untested there.

**Cost.** One read before the first write after such a step, or after a sleep.
