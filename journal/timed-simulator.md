# A simulator in which work takes time

## The problem
At 400 proxies Fletch collapsed on workloads that it passed at 40. A real run of that size needs fifty machines, cannot be replayed, and leaves
no trace of why. [The first simulator](simulator.md) replays, but its rounds cost next to nothing, so no proxy ever has more work than time.
