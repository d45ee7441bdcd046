# Bad days and the on-sale, on machines with busy hosts
One run each at 400 proxies with TLS and emulated delays: forty virtual machines of eight cores with a region each, and ten generators of eight cores (twenty where the report says so).
The runs are of several commits of one morning, and each names its own. [bad-days.md](../../bad-days.md) compares them with the goals.

**The hosts were busy.** They took 5 to 17% of the median machine's time, and about half of the worst one's. Reports from 1b81961 on have that as `stolen_share`. An ordinary regional
checkout had a p99 of 2.4 to 4.2 floors or more, where quieter machines gave 1.65. These are not the series of three that the goals ask for.

- `overload` and `flapping-region` collapsed. Their histories are right. The second did so 14 s before its first fault, so it says nothing about slow regions. Osaka's machine lost half of its time in the first, and probably as the second began.
- Three more runs of `flapping-region` collapsed too, and were stopped without a report: one with the mend for the [hot potato](../../../fitness.md#a-hot-potato), one also without the rule for late operations, and one also without the centre.
  A second run of `global-on-sale` was stopped with them, before anybody had looked at it.
- `trial-first-phase` is 30 s of that workload's first phase. The `trial-slow-region` runs play [slow-region.json](../../../../lab/plans/slow-region.json): the first with Osaka, Tokyo and Seoul on the same machines as above, and the second on others.
  A commit marked `+changes` had a switch for an experiment, which was off. ce62245 was a draft of the mend, and is not in the history.
- `backup-400-1` failed because the lab had not made its folder. `watchers-400-1` failed its check of the watchers, and left 3,204,224 operations unanswered. Its generators fell 30 s behind, and hung up with states unread. The lab was changed for both before the second runs.
- `backup-400-2` passed, but its cut was [not one instant](../../../backups.md#it-was-not-one-instant).

`draws.jsonl` has the verdicts on the drawn workloads 1001 to 1200 (`--seconds 45`), in the timed simulator at 10 × 4 and `--scale 0.1`, at 84ec94b.
It lacks 1008, 1055, 1123 and 1195, which were stopped unfinished after under three minutes.
