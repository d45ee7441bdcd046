# Bug 265: `fletch dev --port` went on from 10000 after a high first port

State: fixed

Found by: two testers, in passing

**How it showed.** With `--port 42000`, all ports but the first were from 10000 up.

**Cause.** The search wrapped round at any port from 32000, where the range of random ones ends.

**Fix.** A search that starts above that goes on upwards.

**Test.** `TestPortsGoOnFromAHighFirstOne`.

**Cost.** None.
