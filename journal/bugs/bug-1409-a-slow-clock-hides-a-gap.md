# Bug 1409: one slow clock hid a gap

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** After a stop of all proxies, one started first with a slow clock. A start at some time then got 16 of 60 changes and no gap, and `revert` wrote a bad value.

**Cause.** That proxy made a horizon from its clock. The earliest horizon counts, so all keepers took it for their true ones.

**Fix.** A keeper goes by its clock only if it has no horizon, and then also counts its stop. One that has none, after a reboot with a slow clock, is left to [bug 1486](bug-1486-slow-clocks-after-a-power-cut.md).

**Test.** `TestASlowClockMakesNoHorizonEarlier`.
