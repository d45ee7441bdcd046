# Random workloads, and a rule for having recovered

**The problem.** Fletch was near its floor on the workloads that it was tuned on, and collapsed on the first new ones at 400 proxies.
More files written by hand would only be tuned on in their turn. `fletch-lab draw` makes one from a seed. The choices below were
reasoned, not measured.

**What to compare with.** A drawn workload has no known good p99: remote shoppers alone move it from 25 to 500 ms.

| Option | |
|---|---|
| the run's own first phase | costs one run, but that phase is still placing objects, and the traffic may have changed since |
| **a second run without the faults and the excess** | costs two, and compares the same seconds of the same traffic |

The undisturbed workload is drawn first, and trouble is added to a copy, so the two cannot drift apart. The 10 s of grace and the judged
stretch are phases of their own, since a p99 over many seconds cannot be made from each second's. A pair also fails if an operation of
the last phase goes unanswered: a shelf that stays stuck for 0.5% of the shoppers would not show in a p99.

**What is left out, and why.**
- A second fault that costs data. Whether Fletch survives two depends on whether it has rebuilt the replicas in between, which a
  file cannot know. For the same reason nobody is killed in a workload that wipes a region ([P1](../docs/guarantees.md#p1-saved)).
- Faults that never end. Shoppers whose region is gone pay a round trip for good, and no recovery brings them within 1.5 times.
- Undisturbed rates above those of the shipped workloads, and small shops that sell out, which leave nothing to compare with.

**What the rule does not allow for.** A fault ends when the lab undoes it. The time that a proxy then takes to restart, join or leave
comes out of the 10 s. So does any wait for the cluster to name a fault's target.
