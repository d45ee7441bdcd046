# Jitter and loss between regions

## The question
Every headline had delays that the proxies add themselves, with no jitter and no loss. A proxy talks to another over one TCP connection, so one lost packet holds up all that follow it.
We expected that to ruin commits: thrift sends each entry at once only to the fastest quorum.

## Measured
[One run each](runs/reports/real-delays/README.md) of `peak` on 80 proxies in eight regions, at 8bbf204. The last phase, in ms:

| | Clean | Up to 5 ms of jitter and 0.5% loss, each way |
|---|---|---|
| **all checkouts, p99** | **180** | **198** |
| regional checkouts: p50, p99, longest | 22, 39, 102 | 31, 57, 98 |
| remote checkouts: p50, p99, longest | 153, 203, 272 | 167, 327, 853 |
| regional reads, p99 | 9.9 | 9.4 |
| remote reads, p99 | 168 | 306 |
| µs an operation | 691 | 719 |

Both histories were right. There was no election, no retry by a client, and no proxy found itself unfit.

## What we conclude
**Our guess was wrong.** No regional checkout waited for TCP's timeout of 200 ms. A commit that is 3 ms late is sent to the spare replicas too, so it already has a second way. Its median pays for the jitter.

A remote operation has only one way, and a loss on it costs another round trip or two. That hits about one in fifty, and remote checkouts are a twentieth of all, so it hardly reaches the slowest 1% of all checkouts.
It would in a worldwide sale with the exact shop, where most are remote.

We changed nothing. Sending each remote request and answer a second time, by another relay, should remove that tail. It would double the hot holder's packets, and those are [what limits it](hot-holder.md). We have not built it.
