# Warnings that covered for defaults, and documents that disagreed

A review of the documents at 4fe11fcb found 14 warnings that stood in for a safe default, and 18 contradictions. This is the state of each.

## Warnings
| The warning | State |
|---|---|
| Never restore or clone disks | **Stays.** No setting causes this. Restored voters now stop in more cases. Bugs [1461](bugs/bug-1461-no-witness-is-left.md) and [1192](bugs/bug-1192-no-witnesses-at-version-1.md) are open |
| The status prints `confirm-disk`, which can lose writes | Stays. The default is to wait, which loses nothing. The command is the operator's word on what [no proxy can know](bugs/bug-33-restart-after-a-lost-region.md#the-bounds), and is printed with that condition |
| A join under a used name removes a running proxy | Stays, as a promise: it is how a proxy returns with an empty disk. It costs no more than that proxy's death, and is [refused while a shelf needs it](bugs/bug-31-remove-of-a-needed-voter.md) |
| Without `Idempotency-Key`, nginx can apply a write twice | **Stays** for plain HTTP behind a balancer of one's own. The clients always send an ID, and the shipped balancers resend only what has had no effect. A copy without an ID has the same bytes as a second write, so a proxy could only refuse all such writes, which the API promises to take. See [bug 1170](bugs/bug-1170-host-taken-for-proof.md) |
| A balancer may change a key in a path | The clients put keys in the query. For other programs it is [a bound](bugs/bug-351-cleaned-path-used-another-key.md) |
| Clients send `Fletch-Sent`, which opens the bounds of freezes | **Stays, and can answer wrongly.** [The other default](a-proof-for-every-request.md) was built, and broke fault tests' limits. [Bug 1254](bugs/bug-1254-a-frozen-client-reads-a-recovered-shelf.md) is open |
| Without `since`, `run` or `outage`, a late command hits a later target | Stays for plain HTTP. The Go client and the command line send them. Without them, a late request has the same bytes as a new one |
| A restore revives revoked tokens and erased values, and resends messages. Nothing fences the old cluster | **Stays.** The backup has the same bytes whatever happened after it, and the old cluster may be gone or only cut off. To leave out all tokens or messages would break the promise that a restore takes everything. The command says that the tokens are valid again |
| Backups are unencrypted, and can be forged | **Stays.** Only their owner can read them, and by default they have no usable secret. Anything more needs a key that outlives the cluster, which is [a feature that was declined](backups.md) |
| Replace proxies in turn, or feeds lose changes | Gone: [bug 1022](bugs/bug-1022-replacing-proxies-lost-changes.md) |
| A revert splits operations. A resumed import rewrites rows | Gone: bugs [1900](bugs/bug-1900-a-revert-splits-an-operation.md) and [1423](bugs/bug-1423-a-resumed-import-overwrites-later-writes.md) |
| Erased values stay in memory. Procedures' errors log values | The second is gone: [bug 1141](bugs/bug-1141-procedure-errors-log-values.md). So is the first, at the third attempt: [bug 1300](bugs/bug-1300-erased-values-stay-in-memory.md) |
| Allotments charge old prices during faults | Stays for a region that is cut off, since selling on there is what allotments are for. Exact checkouts are the default. Prices that never arrived were bugs [1110](bugs/bug-1110-allotments-charge-a-replaced-price.md) and [1510](bugs/bug-1510-a-watcher-misses-changes-of-prices.md) |
| On Kubernetes, `init` logs the admin token | Gone: [bug 1142](bugs/bug-1142-kubernetes-init-logs-admin-token.md) |

## Contradictions
| | One said | Another said | State |
|---|---|---|---|
| 1 | No known issue loses data | The audit lost a write on old disks | The README now lists such bugs first. They are open |
| 2 | The README's figures | A flapping region left 1,819,569 operations unanswered | The README now says so |
| 3 | Halden's design pulls objects along the tree | By default operations visit them | The README says so. `--placement pull` keeps the design, and [misses the main goal](placement.md) by far |
| 4 | An unreachable object's operation is delayed or refused | It may end as `unknown` | Both hold, and P4 now says how: `unknown` is a delay that has outlasted the timeout. A write to a stranded shelf [is refused again](bugs/bug-1308-a-first-write-to-a-stranded-shelf-is-unknown.md). The 410 for IDs from before a recovery is row 8 |
| 5 | P2 rests on no clock | A freeze through a recovery assumes right clocks | P2 stands, and the exception is open [bug 1254](bugs/bug-1254-a-frozen-client-reads-a-recovered-shelf.md) |
| 6 | Only `recover` may lose writes | So may `confirm-disk`, `remove --force` and old disks | The guarantees name them all. The weaker statement was the true one |
| 7 | A report names every key that it has touched | It names 20,000 of each kind | It counts all, and the logs name all. Keys that only lost disks knew [cannot be named](what-a-recovery-cannot-know.md) |
| 8 | The first release's clients still work | They get 410 on recovered keys | The guarantees say both. Without an epoch, a new ID looks like a retry of a lost write. [Bug 1151](bugs/bug-1151-a-restored-cluster-refuses-bare-ids.md) is open |
| 9 | Two clusters never run under one identity | The recovery's page describes two | The promise stands, and that page now names the two cases outside it. At version 1 the roll cannot be stored. Most of an earlier roll, on disks of that time and out of reach, sees just what it would after a power cut at that time |
| 10 | A feed has every change or a gap, and is as safe as its writes | `rewound` came late, and leavers did not wait | [The stronger promise is kept](feeds-as-safe-as-writes.md) |
| 11 | Only a feed keeps an erased value longer | So do logs that are set aside, and stranded receipts | The page lists every place. The weaker statement was the true one |
| 12 | Nothing is served after a revocation | A proxy that is cut off shows its status | The guarantees name the exception. Without it, no operator could see into an outage |
| 13 | A follow-up is never early | It counts from a `ctx.now` that may lag | The page says from what it counts |
| 14 | A restart costs only time | A power cut can need an operator | No answer is wrong, and the README now says that the time may be an operator's. The wait is [a bound](bugs/bug-33-restart-after-a-lost-region.md#the-bounds), but for open [bug 1305](bugs/bug-1305-restarted-voters-wait-for-an-unrelated-proxy.md) |
| 15 | An admin's command takes effect once | A repeated drop in bulk took newer follow-ups | The stronger promise is kept: [bug 1901](bugs/bug-1901-a-repeated-bulk-drop.md) |
| 16 | An undated request waits for a nearby region | It waits for the farthest voter | Both now say the farthest voter |
| 17 | `aud` must match | `client_id` will do | Both now say that `client_id` counts only without `aud` |
| 18 | Clients date IDs by the cluster's time | Only users' clients did | The stronger promise is kept, with any token |
