# Admission, while it was being built
Runs of many variants, most of which lost. [admission.md](../../../admission.md) says what each is, and compares them. *Before* is c4de399.

They are of 6 regions of 3 proxies with TLS, each proxy on a machine of one core, with six generators. The `pinned` runs have 12 proxies on two cores of one machine.
The sales whose holder is killed or paused are of workloads that were made for these runs.
