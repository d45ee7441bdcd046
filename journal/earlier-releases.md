# Every change of each release

[The changelog](../CHANGELOG.md) has each release's upgrade steps and main changes. These are the whole lists, as they were written at the time.

## 0.4.0
### Changed
- A sale whose holder is too slow keeps selling what that can. Its objects stay together, and do not move soon after a failover.
- A token with the scope `deploy` installs one module, which is [confined](../docs/security.md#a-teams-own-module) to its prefixes.
- A stranded shelf whose holder runs no longer stops its neighbours, and a restore over narrow links changes no leader. Both need cluster version 4.
- Proxies that share too few cores keep serving in an overload. A full proxy gives later turns in `Retry-After`.
- With two proxies in a region, a write takes half as long. At version 4 such a shelf has one voter in the nearest region, and two in the next.
- A proxy spaces its rounds for a wait for processors only on a machine without idle time. `fletch_core_paced_seconds_total` shows it.
- Procedures take about half the time, and a change to a large value a sixth.
- Balancers and services can send operations by [HTTP/2](../docs/balancers.md#http2-to-a-proxy). A command's new connection goes before a crowd's. Up to four times as many users' tokens are remembered.
- A killed voter is replaced within about 1.2 s, or 1.7 s if the atlas's leader died too, so fewer deaths add up.
- `fletch status`, `try --time` and the metrics show a procedure's processor time, and timing tells `queue` from `travel`. `revert --written-by` takes a procedure. A `GET` with its own ETag gets 304. The packages have the manual.
- [`fletch each`](../docs/jobs.md) calls a procedure once for every key with a prefix. `fletch archive` and `unarchive` move values to PostgreSQL and back. A page of a listing can have 10,000 keys, and the clients' `keys` ask for that.
- `fletch confirm-disk --all` reviews and confirms the disks of [the whole cluster](../docs/recovery.md#a-voter-has-merely-restarted). Each confirmation first asks the running proxies whether a disk is old.
- A proxy with many objects starts sooner.
- Proxies send fewer retries to an overloaded holder. A full proxy sends its overflow to a neighbour sooner, and a bad host keeps fewer shelves.
- A retirement over narrow links delays operations less.
- Cluster version 4 is final, so later releases open its folders.
- From cluster version 4, one event takes about 2.2 times the writes, as [guests](../docs/modelling.md#a-large-sale), and its holder sends a quarter of the bytes. Its other writes, and all before `raise-version 4`, reach [a tenth or two less](calls-that-are-no-guests.md) than before, so raise it before a large sale. The two metrics of speculation are gone.
- Checkouts and reads wait less for disks, and take less processor time. From version 4, `store/synced` has the latest writes.
- Only a last resort [fills a proxy](../docs/operations.md#memory) beyond its share, and a nearly full one gives replicas to any neighbour with room. A leave that would have writes refused waits, and a restart by SIGTERM copies no replica.
- A slow request is no longer sent again after 0.8 s, but on news of a loss, or after 2 s. The clients send no copy for 3 s while their proxy shows life.
- A full proxy keeps selling through a surge. [Its gate](../docs/overload.md#the-gate) serves first attempts before retries, and a checkout has its priority even with a new JWT. While a neighbour has room, those whom it refuses get 503 and not 429.
- `erase` names each key as deleted or absent. With `--wait` it then restarts the proxies in turn, so that no memory has the values. `--no-restart` skips that.

### Safety
- A read just after a feed's change no longer shows the value before it.
- No wrong clock lets an old disk serve a value that this release has erased. An erasure never hides a later write.
- `revert` and `history` count `--since 2h` by the cluster's clock, and `revert` refuses a date if this machine's differs. A feed's start from a time allows for the consumer's clock, and gets a gap if the cluster's has since stepped forward.
- A feed that is read at a follower gets the last write, though reads of its shelf go on.
- The clients call no write `refused` that a hidden balancer has run, once all proxies are upgraded.
- Voters that are restored from copied files stop, even if no other proxy knows of a later write.
- A follower loses no lines when its file is rotated. No command takes a remote place for a path. A backup fails if its files are moved meanwhile.
- A watch shows a replaced cluster's value, and a paused tab catches up. Two restores no longer share versions.
- An import names each line that it skips, and refuses UTF-8 under another `--encoding`.
- From version 4, restored disks leave one copy of an object that had moved. Restarted voters that waited through a `fletch recover` need `confirm-disk`, or a recovery too.

## 86c36ac3
### Fixed
- A follower mends a table that has lost rows also if it must wait for its snapshot. It could take new ones for ever.
- Any number of silent proxies cost an admin's command, a step of a restore or a read of a feed 4 s, in all three clients. Seven could stop a follower for good.
- Allotments follow a `PUT` of the prices also if their block was overwritten and their event has a misspelt region.
- `--progress-file` and `--cursor-file` refuse another program's JSON file, which they destroyed. A follower refuses a file whose cursor has since been used for standard output.
- A watch at a proxy outside its key's shelf shows a write only once that proxy has saved word of it, as a read does.
- `follow-ups drop --all` also takes those whose objects move meanwhile, from cluster version 3. It left most of them, and ended with 0.
- After most clocks have stepped back, a change of the atlas no longer sets the dates of feeds back to that step.
- The TypeScript client waits, within its timeout, for an answer that keeps arriving. The storefront's map follows a new price or new rows, and its bank outlasts an outage.
- From cluster version 3, transactions that gather large objects from many shelves no longer fill the proxy where they run. A flood of them is served more slowly.
- A drop of follow-ups in bulk takes an `Idempotency-Key`, and a repeat drops nothing. With one, as the command line sends it, it needs a quorum of the atlas.
- From cluster version 3, a start from a time gets a gap, and `revert --since` stops, if the cluster had then restarted under clocks that were behind its last known time. It missed changes silently.
- From cluster version 3, newer disks that return after a partial restore leave no second copy of a moved object. While one shelf says `old_disks`, others whose voters have mostly restarted [wait for it](../docs/recovery.md#most-disks-are-old-copies).
- An old copy of a disk no longer serves an erased value that wrong clocks had dated in the future, and that feeds had dropped before the erasure.
- A recovery that goes on from an old copy of a disk no longer brings an erased value back. It reports the key as lost.
- A start from `oldest` no longer passes over a retired shelf whose last voters are absent. It gets their changes if they return before it reads on, and else a gap.
- A call can read a value that is full of huge or very long numbers, such as `1e400`.
- Rules, `ctx.caller` and `/v1/caller` have a token's `aud`, `exp`, `nbf`, `iat` and `jti`. A rule that names one of those, and so never applied, now does.
- A hold expires although its closed allotment has been deleted. An allotment that opens late follows the price book, whatever befell its block meanwhile.
- In the example shop and with allotments, one shopper can no longer fill a shelf with the timers of released holds. A cart with 200 of those gets `too many released holds` until one's time is up.
- A proxy whose holders are full too no longer asks the refused back faster for it.
- Modules that do not fit into memory together are compiled in the order in which they were called, so that none is passed over.
- A caller's request beyond her `--connections` no longer closes an idle connection, which could cost another's request a 502 behind a balancer. Its own connection ends with its answer.
- Voters that are restored from copies stop in more of the cases in which they lost a write silently. A write at a voter now waits until a proxy outside its shelf has saved word of it, and so do an object that moves to one, a feed's changes and a backup. A disk that returns with lost writes keeps them in `store/aside`, also if it is far behind.
- Copies of proxies that have all left are stopped by their successors, however many joins lie between them.
- From cluster version 3, a read, a listing, a watch or a message shows a write only once a proxy outside its shelf knows of it. At a voter of a busy shelf, that takes a round trip to a nearby proxy.
- A log that has lost its end always stops the start, and so does one without `store/synced`. That costs each write a second sync.
- A resumed import repeats no rows that had overtaken a slow one. Progress is saved each second, even while rows stall. An import refuses a progress file that is in use, a row that has changed since its check, and a second header with other columns. JSON that proxies refuse, and a number like `1.234 567`, make a bad row.
- A follower that starts during an outage of the cluster or of PostgreSQL waits for its end, unless it has `--until-caught-up`. If its snapshots keep expiring, it asks for smaller pages.
- A rolling restart does not hold up erasures until it has ended.
- Receipts expire in time on a shelf with millions of objects. They kept old values beyond `--erase-within`, and held up `erase --wait`.
- A follower outlasts PostgreSQL's `lock_timeout`, and a lock no longer makes `caught_up_at` too fresh. It leaves no half page in a file that it has failed to write. In a browser, one user's tokens with different claims no longer stop each other's watches.
- A pause makes no `caught_up_at` too fresh: the Go client's `FeedPage.Asked` tells a page's age. A follower ends the sessions that it has given up. It stops if its file was moved after a kill within a page, and refuses a `--cursor-file` that would overwrite its lines. `revert` fails for an unknown module or a `--since` in the future.
- A follower into PostgreSQL garbles no text in a database that is not in UTF-8: empty such a table, and it is loaded again. It gives up a silent connection. `revert` refuses an `--until` before its `--since`.
- A proxy that starts with a wrong clock neither takes expired tokens nor calls live ones expired.
- With `--replicas 3`, a cluster that has lost one of three regions bears a restart. Its shelves take two more voters meanwhile, where memory is to spare.
- While a shelf is stranded, a write to an object that had moved there gets 503, and not 504. A healthy object that had moved through it is no longer refused. From cluster version 3, large fleets find healthy objects in time.
- `fletch backup`, `fletch import` and the Go client's listings work over slower links. A listing's page that keeps arriving is waited for beyond the client's timeout.
- The status no longer counts a proxy that died while leaving as up.
- Where no token can be judged, `fletch status` prints one command for one machine. From cluster version 3, `confirm-disk --data` takes the names of any proxies.
- From cluster version 3, a cluster that is left with two regions needs no `confirm-disk` after restarts, once the lost proxies have been removed.
- A restore of large objects no longer floods narrow links between proxies.
- A message is taken by a 2xx with up to 300 KiB of headers. A command that succeeds and prints into a closed pipe exits with 5. A byte order mark outranks `import --encoding`.
- Allotments follow their price book whatever is put over their block, and also in a region that joins late. One that has been reverted, imported, restored or recovered sends checkouts to the block until you call `allot.open_block` again.
- `import` stops at a second header whose columns are in other places and another case.
- In a browser, hundreds of small watches become live, and a sixth stream no longer starves all other requests.
- A user whose stream begins anew no longer pays again for its absent keys.
- The console ignores `Range`, which let strangers take twice their share of the processor. `str`, `repr`, `format`, `max` and `min` take values of any legal depth.
- `fletch safe-to-stop` no longer refuses now and then in a healthy cluster under load.
- After a failover, a shelf no longer stops giving objects to another for good.
- A client's wrong clock starves no operation, and operations that share an ID do not hold each other up, even reads with one first key. A transaction or call that only reads one key no longer moves it.
- During a drain, calls that use `ctx.need` are answered, and a busy object's timers are not refused.
- Stranded shelves no longer hide the objects of healthy ones. A call that finds a stranded object gets 503, from version 3 also if it has fetched another first.
- Large writes at a busy holder take turns by age, and no longer starve because of their keys.
- A proxy that crashes just after confirming a write still stops voters that are restored from older copies. An answer now waits for one sync at the client's proxy, and a proxy with a slow disk [diverts its clients](../docs/overload.md).
- Proxies that have all left form no second cluster when started on old copies. Members now keep dialing the peer addresses of removed proxies.
- A replica catches up after a copy of its data folder has run beside it.
- An overloaded proxy answers several times as much, refuses the rest sooner, and lets an operator's commands through. It checks a new JWT only after [the door](../docs/overload.md), so such a request has no priority there. A caller who ignores `Retry-After` no longer takes the others' turns. Refusals behind a balancer are counted by their reason.
- Modules in use that do not fit into their memory no longer stall a proxy. Their calls wait for each other instead.
- A revoked token's connection ends within two seconds even if its write is still running. A valid request whose connection a busy proxy closes no longer gets 400.
- Requests with over 4 KiB of headers no longer cut off each other's calls, and may be pipelined. Waiting reads of feeds and listings end with their connections.
- Readers of feeds, slow snapshots and removed modules no longer take a proxy past `--memory`. A proxy that is short of it gives up its newest snapshot or backup.
- A page `from_leaders` that is `caught_up` has all that was confirmed before its request. From version 3, a dead proxy that is leaving holds up no consumer, and a change that its feed has dropped does not keep the cluster from settling.
- A stop of all proxies counts toward a feed's `--keep`, unless all machines have rebooted. A wrong clock at a new cluster's first proxy no longer misdates its feeds.
- An old disk brings back no erased value that wrong clocks had dated, and a salvage none whose erasure was under way. An erasure through version 0 covers all values of an absent key, and is refused if the key has one. An erasure is confirmed only once most proxies have it, so `recover-atlas` forgets none.
- An erased value does not come back with a moving receipt, in a recovery during the erasure, or in a salvage. `GET /v1/erasures?key=` tells the version to erase through, also of an absent key.
- A cursor from `now` or a time gets its `rewound` gap and, from version 3, not the whole history of a shelf that was out of reach. A key that is used again holds up no erasure.
- A consumer gets a gap if old disks have let a shelf end in another way, and none for a start while a shelf was out of reach. A start from `oldest` skips no shelf that has just retired.
- `fletch erase` waits for a timer whose object keeps moving. A consumer gets a gap if old disks bring a retired shelf back. A follower's table may be named `c`, `deleted` or `remembered`.
- Idle consumers of a feed keep no others waiting. A page that keeps arriving is not cut off.
- Backups and restores go as fast as their links allow, and do not time out while their bytes move. A refused restore leaves the examples of `fletch dev`. Damaged UTF-16 is refused in every file.
- A salvage keeps the objects of a retired or recovered shelf if its folders have nothing later. Its report and a recovery's have `blank_buckets`, which warns of unlisted keys of any age. All voters of a successor log the recovered keys, and a large report no longer fills the atlas's log.
- A salvage names, in `outdated_shelves`, the shelves that it has only from folders which stopped before the others. Such a folder hid the loss of newer keys.
- A salvage no longer prefers an unapproved plan to newer disks. A held plan no longer costs the better log: give up its missing survivor, and the next plan has both.
- A recovery's report names every shelf that a lost one may have inherited from, and the keys that left a successor in doubt. A follow-up whose receipt was lost gets 410, and not 404.
- `fletch recover` does not wait for `--replace-after`, and shows no plan of other shelves. The keys of a shelf under review are refused within 1.5 s. Commands with `--data` take turns.
- An idle proxy stops if its disk hangs, as a busy one does. A proxy starts on a disk that its own half-written snapshot has filled.
- A call can read a value that has a number such as `1e400`. `revert --operation` is not refused for a recovery that came before the operation.
- Allotments follow a revert or a recovery of their price book, and new prices reach them afterwards. `import --encoding` refuses a row with bytes that the encoding lacks.
- The storefront orders the seats that it shows or none, makes no call once it is offline, and says when its login fails. The console shows no other key's place while its proxy is silent.
- After wrong clocks are repaired, running clients can write, and admins' commands work. A job with a fast clock no longer shuts out other admins.
- A proxy with a slow clock, or one that was frozen, no longer accepts expired tokens for a moment. Two fast clocks of five no longer run timers early.
- A recovered shelf's frozen majority gives no old answer if its clocks were far ahead.
- In a browser, a shared watch says `stale` while its token is renewed, and asks for a new token before it gives up. Forbidden or absent keys no longer stop other watches.
- In all clients, a watch whose stream took over 3 s to begin stays stale until its lease is renewed.
- The TypeScript and Go clients store a whole float above 2 ** 53 with its exact digits.
- A feed loses no change to a power cut, an erasure, low disks, a jump of the clocks or the replacing of proxies. A leave ends, and the status says settled, only once the changes have been copied.
- A read of a feed from a time or from `oldest` has a gap if changes may be missing, also after its limits were raised or a shelf was recovered. A time after a recovery has none.
- `fletch revert` reads a feed that has the whole history, or refuses. It fails if no feed has its `--operation`. It, `history`, `erase` and `feed follow --until-caught-up` end while writes go on.
- `allot.open_block` reaches the allotments after a `PUT` of a closed block or of its price book, and a shorter `report_after` holds at once. A deploy with over 256 rules is always refused.
- The library of allotments holds as the shop does: a hold expires, and a pick gets that seat or none. New terms always reach the allotments. A block that lends sells its own seats by number.
- `fletch erase` first lets the follow-ups run that would read or write its keys, so erasing a cart no longer strands its seats.
- A call keeps an untouched `-0`, compares values of any depth, and has time to read the largest object. `fletch test` skips a clone of Fletch, and reports `reject("")` as a cluster does.
- A token that repeats another's call gets 403 if that found a key outside its prefixes.
- A listing, a page of a feed or a profile is not served if its token was revoked while it waited. Listings and pages take a round trip more.
- `Fletch-Timing` does not tell a user the holder.
- A token's secret in place of a name is refused, and is not logged. On Kubernetes, `fletch init --no-tokens` keeps the first tokens out of the pod's log.
- Expired tokens no longer pile up until deploys are refused.
- An erased value does not come back from an open snapshot or an old disk, or stay in a torn file. `erase --wait` waits for backups that had begun.
- Clocks that were ahead neither let `erase --wait` succeed early nor hold up later erasures. From version 3, receipts that they have dated lose their values in the usual time.
- `fletch erase` does not delete a key while too many erasures are under way.
- `fletch feed follow` refuses a table or a file that it cannot show to be its own. A table that has lost rows counts as a gap, so by default it is loaded again. The follower also outlasts a server that a failover has made read-only.
- An interrupted import goes on even if its keys have been deleted, and never in another cluster, which it tells by the status's `cluster_id`. Stray quotes in a file with tabs or bars stop it, and no longer merge rows.
- The shipped nginx.conf serves through restarts, and gets past a proxy that is cut off.
- In all clients, a watch with one URL starts a new stream if a key stays stale, so that a balancer can give it another proxy. A watch that is too long for its balancers ends with an error.
- The Python client renews its token for a large write on a slow link.
- An endpoint that has been silent gets messages as soon as it is back.
- A join gets past a seed that has missed a rotation. `authority rotate` fails if the next authority's key is lost. Certificates from a jump of the clocks are replaced after it.

## 4fe11fcb
### Right answers
- A shelf or the atlas whose voters were restored from old disks stops, and the status says `old_disks`, unless [no machine that knew of a write is left to tell](../docs/guarantees.md#old-disks).
  In return, after a power cut nothing serves until every proxy is back or disks are confirmed, and then 5 s later. A group in which most voters restart at once likewise waits for any proxy that died with them.
  After such a restart the atlas's version leaps to twelve digits.
- Only most proxies can go on as the cluster, and no region has half of their votes. So losing half of them at once, as with two regions of four, stops the rest: the status says `minority`.
  `fletch salvage` makes a backup of the folders that are left, for a new cluster. Shelves with a quorum now serve on while the atlas has none.
- Machines that were frozen with their clocks give no stale answer after a recovery, and serve nothing with a token whose revocation was confirmed. The clients date each attempt with `Fletch-Sent`.
  A request without it waits for the slowest voter of its proxy's shelf. Listings, new watches, admins' requests, replayed receipts and messages take one more round trip to a nearby region.
- No retry runs twice after a recovery, whatever the clocks did, and no recovery waits for clocks that were ahead. A client that is new, or has been idle for ten minutes, reads `/v1/caller` before its first write.
- A recovery brings its objects back all at once, and goes on through a change of leader. `fletch recover --review` shows its plan, and `--approve` publishes that.
- The clients show a watched key as live only under a lease on their own clock. So they say `stale` within 2 s, even if their proxy stands still.
- A retry gets its first outcome however its JSON is spelt. The Python client works after a fork. All clients check that an answer is about what they asked.
- An issuer's key is kept however it is written, and a withdrawn one ends even if no other can be used. Keys may share a `kid`. A token without `aud` is judged by its `client_id`.
- The status and the console warn of short memory, and of follow-ups that are late, have failed or fill a shelf. A console whose proxy is dead says so.
- A proxy that stalls on an idle connection no longer loses the next request's first byte, which gave 405. After a freeze, a held-up heartbeat no longer lets an expired token pass.
- No shelf keeps a stray replica after `fletch recover-atlas`. After a start, a proxy may take an atlas from one that it does not know, if a chain of at most eight members' signatures leads to it.
- A proxy that was wiped, and is then rolled back to a copy from before that, joins again by itself, and keeps the old files in `outlived/`.

### Faster
- Using `ctx.now`, `later`, `send` or `region` takes no second round trip. Procedures run about twice as fast, and an operation takes less processor time. A very busy proxy uses more memory, within its budget.
- Reads of very hot objects are merged before they reach their holder. Calls that those reject, as with "sold out", are answered from the shelf of their first key.
- A large sale's holder makes more writes a second, and serves calls of high priority ahead of its backlog. From 6,000 operations a second, mostly from other regions, it diverts its own clients until the sale is over.
  The sale stays with a stand-in until then, and changes its region only for a large gain. A basket that joins it with another event usually crosses the world once.
- A busy proxy whose host withholds much more time than its neighbours' hosts do hands over its shelves, and the status warns of `bad_host`.
- A slow proxy no longer keeps a large fleet busy. In return, a fleet with no leader of the atlas may notice the end of a long fault up to 10 s later.
- A holder that is killed is replaced at once, and one that falls silent amid 1,000 operations a second after about 150 ms. A full proxy sheds sales sooner, and replicas by their size. A starved one diverts its clients, and counts as ready for alerts.
- After a stall, a failover or a garbage collection, far less of the backlog is refused. Those whom a full holder has refused are served oldest first. `Retry-After` is far shorter, and no longer always 2 for a shelf that cannot serve. A write that has left for such a shelf may get 504 once, in place of 503.
- A full door lets four reads in with each write. A proxy that is short of processor time takes new connections slowly, and spaces its rounds by up to 24 ms.
- Writes of over about 20 KiB wait for room on their links, so that they do not hold up small ones. On fast links they are a quarter slower. Users' bodies with over about 256 JSON values wait for a share of the cores.
- Repairs, drains, restores and recoveries take only what each link has to spare, and snapshots resume. Two proxies that cannot reach each other go through a third, and the status warns of `broken_link`.
- Objects leave their receipts behind when they move. So retiring shelves stay listed for longer, and after a recovery more old IDs get 410.
- A rush of new connections waits its turn, for up to 30 s, and no longer collapses. A wait at the throttle ends with `Fletch-Timeout`. The clients tell a slow link from a silent proxy.
- A watch takes up to 512 keys and is sent changes, from which the clients rebuild whole states. A browser's tabs share their streams. A proxy with 1,000 watchers or more writes to each every 200 to 350 ms.
- The log is written with direct I/O where Linux allows it.

### New
- [Change feeds](../docs/feeds.md), to JSON lines or PostgreSQL, with `fletch history` and `fletch revert`. [`fletch import`](../docs/importing.md) writes CSV or JSON lines into a cluster that is serving.
- [Erasure](../docs/erasure.md): a deleted or overwritten value leaves every running proxy's files within an hour, and `fletch erase` hurries that. Proxies save snapshots more often for it.
- `ctx.need` takes further keys as a call runs. `signature` declares its arguments, from which `fletch types` writes TypeScript and Python. There is [a tutorial](../docs/tutorial.md).
- Each endpoint has its own quota, and `fletch follow-ups drop --all` takes seconds. The console shows an object's value and follow-ups.
- The metrics `fletch_early_rejections_total`, `fletch_core_busy_seconds_total`, `fletch_stolen_percent`, `fletch_feed_disk_bytes` and `fletch_waiting_handshakes`, and the command `fletch-lab crowd`.
- [`fletch test`](../docs/testing.md) runs tests of procedures without a cluster. `fletch try` shows what a procedure prints, and the stack of an error.
- A module may `load()` other files, which a deploy bundles. The new builtins are `sum`, `round`, `zfill`, `json` and `hmac_sha256`.
- Files, modules and issuers' documents may have a byte order mark or be UTF-16, and variables may end in a newline. An import may have any name.
- HEAD works on every GET route, OPTIONS on `/healthz` and `/readyz`, and `If-Match` takes a weak ETag. A JWT may have 16 KiB, and a request's headers 64 KiB.
- The lab's default shop has expiring holds, reads the time, and gives each shopper a JWT. `fletch-lab capacity` finds the operations that a core can serve, also for PostgreSQL and etcd. `--idle` adds connected shoppers to a run, and `fletch-lab summarize` makes a row of CSV for each run. The lab has lost `--far-voter`.

## 1261a67a
These are [fixes of bugs](README.md#bugs), and [they cost speed](runs/what-correctness-cost.md). **There is no upgrade in place from 52a7f88, nor from any commit between that and this one:** back up, and restore into a new cluster.

**Old disks, tokens, memory and IDs**
- A recovery also awaits voters that come up while it runs. `fletch recover` says which shelves it has given up before a refusal, and keeps an `--assume-stopped` for new shelves from those that are given up already.
- Without `--jwks-url`, an issuer's OpenID configuration is read at each fetch, so its keys may move. Its `jwks_url` shows that configuration. Run `fletch issuer add` again for issuers of earlier builds.
- A recovery waits for every voter that was up when it began, even with `--assume-stopped`, until the operator gives that one up. Meanwhile it takes `--force` to remove a voter of the lost shelf, and a join under its name is refused.
- A proxy that is cut off no longer refuses a new join token for good. The joining proxy asks again, or elsewhere.
- `fletch join-token` works while half of the proxies are silent, so a large region can be replaced before its proxies are removed.
- A start with another `--advertise-url` than the proxy joined with is refused, like one with another `--advertise-addr`.
- A new token may take the name of an expired one. `leave` and `drain` say so if the proxies have already gone.
- A holder that was frozen while its other voters were replaced, and then planned again, no longer serves stale reads.
- A proxy that has met a second cluster shows the outage `second_cluster` in its status, and refuses `fletch recover` without `--assume-stopped`.
- A command that waits for most proxies also names leaving ones. A rejoin that is refused during a change of voters is told to wait. The hint for a data folder of another layout says that the builds cannot be mixed.
- While two regions cannot reach each other, a third is no longer refused the objects whose bucket is in one and whose holder is in the other.
- A proxy that a follow-up has hung waits up to 10 s for the reader of its log before it exits.
- Answers to service tokens have `Cache-Control: no-store` too, so that a browser never shows an old read. CORS allows `Fletch-Direct` and `Fletch-Holder`.
- Each fetch of an issuer's keys has its own connection, so that a dead one cannot keep a withdrawn key valid.
- The clients call a watch stale when a slow link makes its heartbeats over 3 s late, even if no event comes.
- A recovery's report has `inherited_from`: the shelves whose objects may be lost unlisted, however old.
- A module can be removed during a restore, which may need that to end.
- The Go and Python clients use an idle connection for 30 s at most, and Python's closes those to a proxy that has fallen silent. A failed export of traces closes its connection.
- A recovery no longer revives an object whose deletion a lost bucket has recorded. `fletch recover` no longer says that no voter answers while one is sending a large replica.
- If a recovery's successor is lost too, the report lists what that successor had revived, and says `incomplete`. Format: inventories have two more lists, and the layout is 4.
- An import of many tiny objects, or the retirement of their shelf, no longer takes proxies beyond `--memory`. A proxy whose heap has reached its limit stops asking for huge pages.
- A proxy that was replaced as a voter, and returns with too little memory for its own shelf, gets a new shelf instead. A shelf that is being recovered no longer counts twice against its new voters' room.
- A proxy no longer adopts a shelf, or inherits from a stranded one, without room for it. A recovery prefers proxies that have room.
- A proxy that has just joined is given no shelf with data before it has reported its memory.
- `fletch recover` is no longer refused for as long as each version of the atlas takes over 3 s.
- `fletch safe-to-stop` needs the name of the proxy, unless it is asked at a URL that this proxy alone advertises.
- Strangers at the peer port can no longer keep far members from linking, nor fill memory with large certificates.
- A proxy no longer dies or hangs with the reader of its log.
- A restore gives up on an S3 service that is silent for `--patience`, and `backup` and `verify-backup` after a minute. A request that gets no answer at all is tried ten times.
- The hosts of `--tls-name` may have 6 KiB in all, since more could break the links between proxies.
- A retried `issuer add` names the keys that the cluster has stored.
- `fletch safe-to-stop` needs the name of the proxy, unless it is asked at the URL that the proxy advertises.
- Two clusters that have removed each other, after a mistaken `recover-atlas`, log an error when they can reach each other. Proxies of a recovered atlas dial removed ones for that.
- `fletch status` says what to check before `recover-atlas`, and what a mistake costs.
- The only proxy that is up, beside a leaving voter of the atlas, no longer takes a revoked token after a start on an old disk.
- A proxy or a data folder of an earlier build is refused, where it could be misread. Format: the handshake and the data folder have a layout, which is now 4.
- An `issuer add` that is held up in its fetch no longer brings back an issuer that was removed meanwhile. It may have to be run again if it overlaps a change of another issuer.
- Reads of another region's unused names can no longer fill memory.
- A proxy that was frozen can no longer make watches at other proxies seem live. Format: each state in a `Publish` has its own stamp, or says that it has none.
- A write whose ID is dated over a minute after the atlas's known time waits until that date is saved beyond its shelf's majority. The date outlasts the recovery of the shelf that saved it. The atlas gets a version at least every 30 s. Format: the atlas, reports and permits carry such dates.
- A version of the atlas no longer sends unchanged modules and tokens to its voters, which filled slow links. Format: the entries of the atlas's log leave them out.
- `fletch procedures rollback` is refused if the module is not at the version that it read. The route takes `from`, and the Go client has `RollBackFrom`.
- A token is judged again after a chunked or large body. An unknown token gets 503, not 401, at a proxy that reaches no quorum of the atlas.
- A deploy, a new token, a change of CORS and the end of a restore are confirmed as a revocation is: once most proxies have them, and about 2 s later while a proxy is silent.
- Without a leader of the atlas, proxies that have just started serve only if all answer, or half have caught up. So if a voter of the atlas is missing after a power cut, nothing serves until disks are confirmed. Format: a pong says whether its sender has caught up since its start, and pings and pongs name their run.
- So do `confirm-disk` and `recover-atlas` before they take a token. With `--data` they need none, and `fletch status` says so. Format: `AtlasCopy` says the same as a pong.
- A region that is lost during a change of voters can no longer be planned most of them.
- Joins under the names of running voters of the atlas, or of one shelf, go one at a time.
- A `confirm-disk`, `leave`, `drain`, `remove`, `recover` or `recover-atlas` that is held up on its way no longer acts on a later run, proxy or outage. The routes take `run` or `since`; the status has `run`, and takes `local`.
- A recovery can no longer take an object for lost that moved just as its shelf changed leader.
- The recovery of a large shelf goes in steps, and no longer costs its successor the leadership. Format: new fields in `InventoryRequest` and `InventoryPage`.
- The atlas's leader refuses a `recover` that was asked for before its term, or before the shelf last served. Run it again.
- `leave`, `drain`, `remove` and `recover` take their `since` from the atlas's leader, so a proxy that has just been cut off no longer has them refused.
- `fletch recover` counts from before its question. The Go client has `AtlasVersion` and `RecoverSince`.
- The timeout of `recover-atlas` counts from the status that it reads first, and includes a pause or a freeze of its proxy.
- `token revoke`, `issuer remove` and `endpoint remove` have removed nothing when they say that there is no such name. The log then names `(none)`.
- The atlas itself refuses the end of a restore that would leave over 7 MiB of setup.
- `fletch status` says when a leave or a repair waits because no proxy has room. Format: a shelf's status has `no_room`.
- A new leader of the atlas waits up to 3 s for reports before it moves replicas, so that it overfills no proxy.
- `fletch_stopped_groups` counts a first proxy that waits for `confirm-disk`.
- A repeated rollback to the oldest version gets its first answer. Proxies that know only each other catch up through their `--join` addresses.
  For that, a proxy that cannot catch up for 2 s takes an atlas on the authority's word alone, though it has links. In a cluster of over 80, one that is catching up asks all others less often.
- Commands that overlap can no longer overfill the setup, or revoke every lasting admin token. A setup that is mostly tokens is full sooner.
- Asking again confirms the removal of an issuer or an endpoint, or the end of a rotation. A restore finishes though its keys name a region whose proxies left before one had a shelf.
- IDs that count up are no longer taken for each other, and a call at a proxy that has just joined is told its true region.
- Reads can no longer fill memory. A shelf that is 70% full borrows objects instead of taking them. A procedure can delete while memory is full.
- A proxy that reaches neither the atlas's leader nor most proxies answers 503 within 2 s, also if it hears other regions. While a proxy is silent, a revocation takes about 2 s longer. Format: a pong says whether its sender leads the atlas.
- A join under a used name, or a `remove`, no longer takes the atlas's quorum.
- A proxy whose disk knows none of today's members catches up through its `--join` addresses.
- Values of over 4 KiB move for operations at a bounded rate, so a flood of transactions on many large objects now waits or times out.
- A removal, or a join under a used name, is refused while a shelf's other voters have yet to catch up.
- One disk that is older than its shelf no longer strands it after a power cut. Format: a vote says how far its sender has applied.
- A stranded shelf no longer stops operations on healthy ones. In a rush, dearer requests get their share, and a flood of one holder delays no other's callers. One caller's flood of calls through many proxies no longer holds up the operations of others.
- The first proxy catches up from a disk on which it was alone. If it restarts before its cluster is in three regions, it admits nobody until `fletch confirm-disk`. `fletch status` reports that as an outage.
  **So it does after its very first start:** setting up a cluster takes that command too, as `fletch init` now says. `fletch dev` gives it by itself.
- Formats: the stored names of refusals; new fields in `Load`, `InService` and `Stranded`; a new message, `Search`.

**Clients, commands and messages**
- Operations and watches take the proxy at which they have lost the least time, so silent ones no longer hide the rest. A short timeout, such as the command line's, gets past a silent region too.
- A watch whose search for a better proxy gives no state for 3 s goes back to the one that last served any of its keys.
- The command line reads a version as decimal. `--if-version 010` meant 8.
- TypeScript sends a txn, a call or an endpoint as its `toJSON` says.
- A full setup no longer refuses the withdrawal of an issuer's key, or the change of an endpoint's secret.
- An `issuer add` is refused if other keys have arrived during its fetch. Run it again.
- `fletch dev` resumes though it was stopped while it founded its cluster. A `--port` of 32000 or more holds for all its proxies.
- Over a slow link, the watch of all three clients gets its last keys.
- TypeScript and Python take an infinite timeout.
- A repeated command gets its first outcome though the setup has filled, or its issuer is down.
- TypeScript sends the fields of a txn, a call or an endpoint that are getters of a class. A txn's `if` and `put` must be plain objects.
- TypeScript's `Buyer.checkout` buys what the cart holds only without a number, and no longer for `NaN`, 0 or `null`.
- A write with `Content-Range` gets 400.
- An issuer that publishes over 32 keys no longer keeps its withdrawn ones valid.
- A flag that takes a list refuses one of several lines.
- All three clients say `stale` while a large event is still coming in over 3 s late.
- `/v1/status` takes `current`, and a local one has `outage`, which `recover-atlas` sends back. So that command needs the URL of a proxy, and not of a balancer. `token recover` works with a full setup.
- `strip("")` and `rsplit` are as Starlark specifies. After a pause, a proxy's time no longer lags. When fast clocks are repaired, a proxy whose own is still fast follows 3 s later.
- The console no longer keeps showing the waits of the first operation that it saw.
- Follow-ups wait while their holder reaches neither the atlas's leader nor most proxies.
- A flag that is given and empty is refused, but for `--endpoint-ca` and those of `serve`, `init` and `dev`. So are an empty secret file, and a backup named `*.jsonl`.
- TypeScript checks what `toJSON` returns. `enumerate` refuses a start above 2⁶².
- An admin's command has an `Idempotency-Key` in all three clients, and runs once. It goes on from a silent proxy after a third of its time. A deploy is told its own version, though others overlap it. Format: the atlas remembers the IDs and those versions.
- A blank `Idempotency-Key`, `If-Match` or `If-None-Match` on any write but a put or delete, and a token with `"prefixes": []` or `null` get 400. A JWT whose `exp` is beyond the year 9999 gets 401.
- An ID from the future shuts out no other admin. A late request does not begin a backup again. An empty `--url`, `--via`, `--cluster`, `--token-file` or `--secret-file` is refused, and so is an import with a negative `retry_at_ms`.
- In a browser, a write's 401, 403, 404, 429 and 503 are `unknown`. So is the refusal of a command with `--id`, and a `Buyer`'s repeat whose time is up.
- All clients avoid a proxy that was silent until the deadline. TypeScript refuses a condition or a txn's value that is `undefined`, and `NaN`, `Map` and `Set`.
- A `Buyer` with a given ID says "unknown" where a call is refused, unless for its form. TypeScript refuses an invalid `Date`, and a `Promise` or other built-in object without `toJSON`.
- `fletch backup --secrets` keeps the replaced secrets. Format: `former_secrets` in a backup's setup; in Go, `Setup.Endpoints` is a list of `StoredEndpoint`.
- Each replaced secret of an endpoint signs for its own day, up to 8 at once. Format: the atlas has a list of them.
- A command that has succeeded but cannot print exits with 5.
- `fletch safe-to-stop` takes one proxy, and no list. `fletch endpoint set` keeps an endpoint's authority. `fletch follow-ups` refuses an empty `--for` or `--state`, and `list` and `--all` exit with 1 if a shelf is left out.
- An unfinished restore is the outage `restoring`: `fletch status` exits with 1, and the alert fires. A restore deletes only examples that have their first values, names every issuer and endpoint that differs, and refuses follow-ups beyond the year 9999.
- A late request of a joiner that has crashed no longer replaces its successor. A watch outlasts a failure of its token source. A procedure can read long lists of very small or large floats.
- A token source that does not answer is asked again. A watch in Python says `stale` when it falls behind.
- A message that waits for a connection follows a change of its endpoint, and is not sent if it is dropped. `Retry-After` may be a date, or over an hour. Format: follow-ups and backups keep that pause.
- Dead proxies no longer make those of other regions "unfit to lead".

**Membership, repairs and recovery**
- `recover-atlas` needs only two proxies, in two regions, and those may be leaving. A shelf without a holder is planned no new voters, so the status shows its true ones.
- After a power cut, nobody waits for a newcomer that never started. A join under a running proxy's name takes half a second longer.
- The keys of a region work though its proxies all went before one had a shelf.
- A freeze no longer makes healthy links seem slow, which had a region's shelves led from abroad for minutes.
- A shelf with millions of objects keeps a leader after a failover. One that retires no longer fills memory with its forwards.
- A proxy that has left, or was removed or replaced, no longer joins again by itself. A start on its folder exits with 1, and there is no `store.removed`.
- Links are made while name servers are slow or dead. A proxy that cannot be dialed gets its replicas, and its peers log warnings. A replica is rebuilt over a slow link.
- A shelf that serves is not called stranded, and cannot be recovered, while one of its voters reaches the atlas's leader. Format: a report names such shelves.
- Replicas go only where there is room. A start stays within `--memory`, for which large shelves are checkpointed twice as often.
- `fletch recover` is refused with proxies in only two regions, ends while other objects move, and shuts out the IDs that wrong clocks let run. A voter that a failed `recover-atlas` froze thaws by itself.
- Formats: the change `ahead`, and its dates in snapshots, parcels and inventories; sizes in reports; new fields in `InventoryPage`, `AtlasRequest` and `AtlasCopy`; a frame and a greeting that ask for a call back.

**Procedures and allotments**
- No known argument or module kills, hangs or holds up a proxy. Formats and deep values take more steps. Functions and comprehensions nest 16 deep, and each `elif` counts towards the depth of 500.
- A follow-up that kills or hangs its holder all the same ends as failed. Format: a data folder has a new file, `running`, and a follow-up's receipt has an ID of its own.
  A kill from outside only delays a follow-up, pauses make no proxy exit, and a retry needs no deploy. Format: the records of `running` have one more byte, and a crash's report follows them.
- Slices and large indexes of a range are exact. A few pauses in one commit no longer make a disk count as stuck. On a shelf without buckets, calls no longer pile follow-ups on one object.
- A procedure can read, build and copy large dicts, and read long lists of small ones. A number keeps its digits unless a call computes with it. `in range(…)` is right for large integers and for fractions, and `getattr` hides no error.
- Format: the keys of allotments and of copies of prices have their block's region, and an allotment never keeps more than its `most`. Close all blocks before you deploy the library and its clients.
- The shop and `open_block` take only the counter and the price book of a block's own event and region.

**Disks, backups and restores**
- A backup is one moment whatever the clocks say: the shelves wait for each other, for 2 s at most. It starts again if the setup changes in its first seconds. Of two backups to one S3 prefix at most one succeeds, and each leaves a file `claim-…` there.
  A restore that had finished earlier exits with 1. A restore takes the whole setup or is refused, and finishes once proxies are added to a cluster that was too small. A line of an import has up to 1,024 follow-ups.
  Formats: the message `Halted` and the change `halt`; new fields in markers, snapshots, summaries of parts and the atlas's cuts; `prompt` in a backup's lines.
- A proxy whose store has lost synced writes, by a deleted, short or damaged log or a damaged MANIFEST, refuses to start, and leaves its files as they are. Nothing that a client sends can stop a start.
  **Data folders of 52a7f88 do not open, and its proxies do not link with this build's:** back up with that build, and restore with this one.
  Syncs take about a quarter longer. Formats: the files `store/synced` and `store/log/SEAL`, and a number and a seal in each record.

**Time, follow-ups and `pull`**
- After a freeze that its wall clock shows, a proxy says `stale` at once, catches up before it judges a token, and tells calls the right time. A wall clock that steps ahead may cost a moment of `stale` and of 503.
- Under a backlog, costly calls that use the time no longer lose their turn. A deferred call that takes a `ctx` takes one more round trip.
- Calls that wait for a time that their shelf cannot tell no longer hold up other writes of their objects.
- A frozen region can no longer confirm its own time. With six proxies and one of three regions down, one clock that is far ahead now makes calls that use the time wait.
- A quorum checks the time that a call is told, so `ctx.now` does not lag after any freeze. **A call that uses `now`, `region`, `later` or `send` takes one more round trip.** Formats: a field in requests and in reports, and two messages.
  With a bare quorum and a fast clock, the other proxies' clocks decide. If too few answer, [such calls wait](bugs/bug-224-one-clock-step-stops-calls.md), and `fletch status` says so.
- A quorum confirms every read, so a machine that was frozen with its clock serves nothing stale. **A read now takes as long as a write:** about 24 ms in its region, and not 1 ms.
- A watch's first state comes from a read by its own proxy. A holder that sees a voter's wall clock jump by over 0.5 s waits for a new permit, usually for one round trip.
- Two slightly fast clocks no longer make a call early. A replaced secret signs for its day after an outage too. An endpoint's 101 fails the try at once.
- A shelf that is full of calls works them off, and may exceed 500,000 for that. A restore takes that many too. Calls for a stuck holder, and messages that hang, hold up no other calls.
- The copies of a costly write share one turn. A costly call that only reads gets 429 once its account's queue is 0.7 s old.
- Under `pull`, a hot object reaches all its writers, waits recover after a rush, and lower priorities get 429 while a higher one waits long.
- Format: a spill has digests of its latest IDs, in objects, entries and lookups.

**Revocations and strangers**
- A revocation, a change of an issuer or endpoint, `remove --force` and the end of a rotation are confirmed only once most proxies have them. Format: the atlas has a roll of the proxies that count.
- `recover-atlas` and `confirm-disk` take a token only if most proxies answer. Otherwise run them on the proxy's machine, with `--data`.
- Callers without a token get a bounded share of the processor, of TLS connections and of the room for answers, also at the peer port. All users together get half of that room.
  When such connections are scarce, addresses that have lately shown no token give way to others.
- `Fletch-Timeout` counts the time in which a body arrives (408), and the wait for an issuer's key (503). A chunked body costs at the door what its length would.

## 52a7f88
The first release. It has not been published, and has carried no production traffic. The manual has [its speed](../docs/performance.md) and [its limits](../docs/limits.md).

**For applications**
- Atomic, durable, strictly serializable operations over up to 16 JSON objects, at any proxy: reads, writes, conditional transactions and listings.
  A page of a listing ends before the first key that cannot be read in time, so a listing gets on under overload.
- [Procedures](../docs/procedures.md) in Starlark, which can be deployed, listed, rolled back and removed. Their errors are told from their rejections.
- [Watches](../docs/watching.md), [calls for later and signed messages](../docs/follow-ups.md), and [calls from browsers](../docs/callers.md) with users' own JWTs. A call for later keeps its time though a minority of clocks is wrong, and never runs older code than its maker.
- [Limits for users](../docs/callers.md#limits) that hold against bots with valid accounts: a failed call counts for five, large args and watches of absent keys count for what they cost, an ID's date earns no place, no one user draws an object from many, and those with most receipts give way first when memory is short.
- [Allotments](../docs/allotments.md), for a worldwide sale at local speed. They call their seats back also while memory is short, and a reserve expires with its own seats alone.
- [Past its capacity](../docs/overload.md), a cluster serves by the [priorities](../docs/procedures.md#priorities) that modules declare, and shares each fairly among callers. The rest get 429, whose `Retry-After` is their turn.
  The shop, the allotments and the storefront put buying first. A holder whose hot objects take all its time diverts its own clients to its neighbours, with 503 and a failing `/readyz`, which pages nobody.
  A client that has nowhere else to go sends `Fletch-Last-Resort`, and is served. The wait at a full proxy counts against `Fletch-Timeout`.
- Clients for Go, TypeScript and Python, whose retries take effect once. With a user's token they go by the cluster's clock, and not by her device's.
  Under overload they wait for their turn, fail at once if it is too late, and [hold back what would be refused](clients-under-overload.md). They can lower a write's priority, as can the commands with `--priority`.

**For operators**
- A shelf needs three sure voters of five, or all five, so [two old disks lose nothing](../docs/guarantees.md#old-disks). While a voter is missing, a power cut stops it until that voter returns or disks are confirmed.
  `fletch status` and `fletch safe-to-stop` say so. With two regions left, shelves get a fourth live voter, so that one proxy at a time may restart.
- `fletch remove` needs `--force` for a proxy that is still handing over or a member of a stranded shelf, and a join under such a member's name waits.
- A proxy that has started, or been paused or cut off, answers 503 to every token until it has a current atlas. After a power cut everywhere that takes most of all proxies, or a leader of the atlas.
  Formats: pongs, shelves' reports and the atlas's shelves each have a new field.
- Archives, a Debian package, a container image and Kubernetes manifests. [Not all have been run](../docs/installing.md#what-has-been-tried).
- [Joining, leaving, and restarts one at a time](../docs/operations.md), with no failed operation.
- `fletch status`, the console, the dashboard and `fletch_refusals_total` show how full each proxy is, and [what is refused and why](../docs/overload.md#what-is-refused-and-why). An alert pages when a high priority is.
- A proxy that is only full keeps its shelves. One that stutters or has slow links hands them to a voter with room. `fletch_load_percent` and `fletch_full` say how busy each is.
- The shelves of a region that is lost, cut off or slow go to different proxies abroad.
- Upgrades across changes of format, with a way back until you raise [the cluster version](../docs/operations.md#the-cluster-version). This release has version 1.
- [Backups](../docs/backup.md) of a running cluster, to a folder or S3; restores into a cluster of any size; imports in bulk.
  A backup is checked as it is written, and holds up writes once, for about 200 ms and at most 2 s, so that it is one instant whatever the clocks say. So that it restores, values may be nested 200 deep, modules must be UTF-8, and the setup stops growing at 4 MiB.
- [Recovery](../docs/recovery.md) when a majority of a shelf's replicas is gone for good. Follow-ups whose deploy was lost with the atlas are shown as failed.
- When shelves or the atlas have stopped, `fletch status` exits with 1, names the cause and prints the cure, as do the console and an alert. `/readyz` fails while no shelf serves,
  and `fletch safe-to-stop` lists all that a restart would stop. There is a page for [a lost region](../docs/lost-region.md).
- A [certificate authority](../docs/security.md#the-certificate-authority) whose key is on a few proxies, and which can be rotated without a stop.
- When connections, streams or their memory run out, [whoever has most gives way](../docs/security.md#when-connections-run-out). Revoking a token or removing an issuer closes its connections.
- Tokens with scopes, a way to replace a lost admin token, and a log of what admins do.
- [A console and a Grafana dashboard](../docs/monitoring.md#throughput-waits-and-errors) with throughput, waits and errors; metrics, and alert rules with advice for each.
- [OpenTelemetry traces](../docs/monitoring.md#traces) that follow an operation across proxies.
