# Bug 2283: no simulated operator confirmed the reboots of an upgrade without faults

State: fixed

Found by: `fletch-lab sim --seed 188952275367`, at 1050a4bc

**How it showed.** The atlas never had a leader again, and 2,014 operations stayed unfinished. `--faults none --upgrade` failed on 6 of 6 seeds.

**Cause.** The simulator's. The upgrade rebooted all voters within seconds. Before version 4 they then wait for `confirm-disk`, as the changelog says. The operator who sends that was started only by a plan with faults.

**Fix.** An upgrade starts her too. Those flags then passed 40 of 40 seeds. Our first guess was overload, since the clients' retries were throttled a million times.

**Test.** `TestAnUpgradeWithoutFaultsHasItsRebootsConfirmed`.
