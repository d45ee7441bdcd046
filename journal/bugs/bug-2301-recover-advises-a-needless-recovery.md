# Bug 2301: `fletch recover` advises the recovery of a shelf that needs only its disks confirmed

State: fixed

Found by: random restores of six real proxies

**How it showed.** All proxies restarted, and two were on old disks. The recovery of one shelf waited for the others, as [bug 2100](bug-2100-an-id-runs-twice-after-a-recovery.md) demands.
The command ended with a hint to bring a waiting shelf's voters back, though all were up, or else to recover that too. The status offered `confirm-disk`, which loses nothing.

**Cause.** The hint knew only the cause `no_partner`, and such shelves now say `old_disks`.

**Fix.** For that cause it sends the operator to the status.

**Test.** `TestARecoveryOutlastsANeighboursWait`.
