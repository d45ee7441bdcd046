# Bug 1406: slow clocks after a stop dated changes too early

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** All proxies started with clocks that were an hour slow. `revert --since` then missed the first bad change, and wrote a bad value.

**Cause.** Under slow clocks a change is dated by `Env.Past`, which lacked the stop.

**Fix.** Its holder also [counts the stop](bug-1235-a-stop-does-not-count-toward-keep.md). [Bug 1486](bug-1486-slow-clocks-after-a-power-cut.md) is what remains.

**Test.** `TestSlowClocksAfterAStopMisdateNoChange`.
