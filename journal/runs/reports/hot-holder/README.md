# A hot holder, and `peak`, against the end of the restructuring
Old and new in turn, in the order of the lines. Each comparison had a fresh virtual machine of 32 cores (AMD EPYC) for all 40 proxies and the generator.
[hot-holder.md](../../../hot-holder.md) draws the conclusions.

```sh
bin/fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --seconds 0.4 --report peak.json
bin/fletch-lab run lab/plans/one-holder.json --regions 10 --proxies 4 --report one-holder.json
bin/fletch-lab digest --phases 2 peak.json one-holder.json
```

Only the digests were kept, and they were copied by hand without some classes. `holder_cores` is the report's busiest proxy. `host_took_s` is how long the machine's
processors waited for their host. In comparison 3 that is for one `peak` and the `one-holder` after it together.

| `code` | |
|---|---|
| `cf69127` | before the work on bad days |
| `114b8e4` | with the helper and the turnstile |
| `trial` | that, with the borrowed processor mended, and with the heap born on huge pages, which was not kept |
| `new` | 2b780b9 with the borrowed processor mended. It also has the work on a leaner `peak`, and a shop that checks more |
