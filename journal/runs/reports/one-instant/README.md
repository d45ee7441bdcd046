# A backup's cut, with and without the hold after a marker
The text files are of the simulator, at 1ac336f and at its parent with that commit's test. [The journal](../../../backups.md#it-was-not-one-instant) draws the conclusions.

```sh
go test ./internal/core/backup -v -run ThoughClocksDiffer -regions 40 -proxies 10 -spread 80ms
```

The three reports are of 10 real proxies with the hold, on one machine of 32 cores that had a load of 35 to 40 from other work. They share one clock, so they show only what the hold costs.
