# Settings that defeat a promise are refused

## The problem
A cluster with `--receipts 10m` and `--erase-within 1m` still had a deleted value in three files after 130 s. Only a sentence in the manual forbade that pair.
`erase-within = "-5m"` passed in a file, since the check came before the file was read. And `init` recorded the address `0.0.0.0:7200` for good.

## The rule
Every check runs after flags, environment and file have been merged, and before a folder is made or a join puts out an earlier proxy (`server/settings.go`).
The one exception needs the cluster's receipts, and so follows the join.

| Settings | What they defeated | Now |
|---|---|---|
| `--erase-within` and `--receipts` | the time of an erasure | The first must cover a minute's lead of an ID, the receipts, their sweep and two scrubs. The error names the value |
| `--receipts` | retries through a failover; at some centuries, sums overflow | 5 s to 150 years |
| `--replace-after` | Below two reports' time, proxies that are well count as lost | At least 3 s |
| `--memory`, also by default, and the cgroup | A full proxy refuses writes. Under a limit of 256 MiB it took 512 | At most what there is |
| `--max-connections` and `--memory` | the budget | At most one for each 16 KiB, and not negative |
| `--log-level warn` | the line for each admin's command | That line is written at any level |
| `--advertise-addr`, `--advertise-url` | They are recorded for good | A host and a port that can be dialled, and no password or query |
| Those two, or both listeners, on one port | The proxy could never start | Refused |
| An `http://` URL for a port that serves TLS | Clients send tokens in the clear, and get no answer | Refused at every start, since `serve` may lack the `--plain-http` of `init` |
| `--listen`, `--peer-listen`, `--join`, `--tls-name` | Malformed ones were passed over, or tried for ever | Refused |
| `--tls-cert`, `--tls-key`, `--plain-http` | They were checked after the join | Checked before it |
| A list or a table in the file, for one value | It became text, such as the folder `map[path:x]` | Refused |

These were left, since they only cost time or are what they say: `--replicas`, `--far-voter`, `--placement`, `--retire-after`, `--join-token-ttl`, the traces' and `--emulate`.
So were an `https://` URL with `--plain-http`, and advertised ports that differ from the listeners', which a balancer makes right.
A data folder in memory breaks the assumption that disks sync honestly. It is not refused, since a proxy cannot tell that of most disks.

## What lost
- A default for `--erase-within` that grows with the receipts. No upgrade would stop, but the hour that the manual promises would be broken in silence, which was the fault.
- Refusing long receipts in `init`. It does not know the proxies' flag, so it prints the one that they need.
- Refusing a recorded address or a short time of an existing cluster. Those cannot be changed, so the cluster could not be upgraded.
- Refusing port 0, or the name of a service, for a listener. 86c36ac3 takes both, and they do no harm unless they are advertised.

## Commands that claimed too much
`erase cart/77` said "deleted" for a key that never existed. It now names each key as deleted or absent. An absent one is no error, since keys are erased again after a restore, and its old values are still erased.
`delete` and `txn --delete` read their keys first, and name those that were absent. The commands that remove a feed, a token, an endpoint, an issuer, a proxy or a follow-up already failed for an unknown name.
