# Bad days, while they were being mended
One run each at 400 proxies with TLS: forty machines of eight cores with a region each, and ten generators of four cores. The generators were too small
for the faults of `flapping-region` and `sudden-tenth`, and the reports warn of it. [bad-days.md](../../bad-days.md) compares them with the goals.

`rolling-deploy` and `sudden-tenth` are of commit 63f79a8. `overload` and the first `flapping-region` are of ac37597 with fdfb7f5 and 84f66ce applied to it. The builds did not
know their commits, so those were entered by hand, as were neutral names for the hosts and the report's file.

`flapping-region-400-second.json` is of 2432beb, with generators of eight cores.

`draws.jsonl` has the verdicts on the drawn workloads 1001 to 1200 (`--seconds 45`), in the timed simulator at 10 × 4 and `--scale 0.1`, at f6cd905.
It lacks 1008, 1081 and 1123, which were stopped unfinished after three minutes.
