Two commits in turn on one machine of 32 EPYC processors, three times each, with every history checked. `stolen_cpu_s` is how long
its processors waited for their host's. The workloads are `churn.json` with other faults. In `four-leaves.json` it lasts 60 s,
`holder-of-event:19960` leaves at 10, 22, 34 and 46 s, and `random:1%` joins at 15, 27 and 39 s. In `two-leaves.json` it lasts 22 s,
and that holder leaves at 8 and 15 s.
