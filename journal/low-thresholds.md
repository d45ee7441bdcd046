# Letting a small load take the paths of a large one

**The problem.** A seed has a few hundred operations, and visits share a parcel only from 2,000 a second on. With coverage on, seeds 1 to 210 of `6a070bc`
never queued a visit, passed one to a hub or filled a gate. Yet such code handles objects and receipts, and the history checker had never watched it under faults.

**The options.**

| | Why not, or why |
|---|---|
| Real loads in seeds | One seed in 50 has a rush of up to 4,000 writes, which reaches the credits. The hub needs 8,000 visits a second for several seconds, and a full work queue 32,768 requests. Not built |
| A struct with a field for each threshold | About 35 fields, far from the comments that explain them, and the simulator must hear of each new one. Not built |
| One divisor | The thresholds run from 8 to 16 million. Whatever brings a queue of 32,768 within reach leaves nothing of a batch of 64. Not built |
| **One function, which the core asks** | Chosen. A constant stays where it is, and is read as `Scale.Of(constant)`. The simulator raises it to a power between 0.2 and 0.45, which keeps the order of those that it lowers. It lowers all or only some, since a short queue shields what lies behind it |

A seed chooses by a threshold's value, so two with one value are lowered together. Times are not scaled, because leases and retries depend on each other.
With `--thresholds production`, seeds 1 to 100 kept their digest, so the change does nothing in production.

**What we got wrong.** All four were mistakes of the new seeds. Each broke the check that everything ends within 90 s of the faults, and none gave a wrong answer.

- *Slow proxies for a whole run.* With rounds of up to 30 ms they were never fit, so the cluster never settled. Slowness is now a fault, and ends with the others.
- *A small limit on an origin's requests.* A page of a listing needs room for all its reads, so it failed for ever. That limit is not scaled.
- *A rush through a lowered window.* Seeds 493, 919, 1074 and 1141 sent 3,400 to 4,000 writes through windows of a handful, from clients that ignore `Retry-After`. In the one that we traced,
  refusals came at 25,000 a second and filled the processors, while 20 to 45 writes a second ended. A seed with a rush now keeps production's thresholds, as it had before.
  That refusals can crowd out work is true of production too ([overload](overload.md)).
- *Inventories in pages of 42 bytes.* A recovery fetches one page in each round trip, and seed 6 had got to its second round after 90 s. Pages are now scaled in KiB, and that seed is a test.

**What it found.** No bug. The stories for the unreached code all passed at once, and each fails with its rule broken. [The figures](../docs/coverage.md) say what is still out of reach.
