# Old words and new

The code once had about 130 words of its own. It now keeps those of [the glossary](../docs/glossary.md), and uses ordinary names for the
rest. The journal and the reports stay as they were written, and these tables translate them.

## Packages
| Was, under `internal/` | Is |
|---|---|
| proxy | internal/core/node |
| route, arrow, tree | internal/core/locate and internal/core/env |
| gather | internal/core/exec and internal/core/exec/pull |
| placement | internal/core/exec/adaptive |
| steward | internal/core/controller |
| salvage | internal/core/recovery |
| link | internal/shell/transport |
| disk | internal/shell/raftlog |
| trust | internal/shell/pki |
| lean | internal/shell/rawio and internal/shell/runtimetune |
| local, world | internal/dev |
| lab/sim, lab/history | internal/sim |
| the rest of lab | lab, a module of its own |

## Words
| Was | Meaning | Is |
|---|---|---|
| abdicate | drop a stale bootstrap replica | dropBootstrapReplica |
| adamant / insists | stops following objects | pinned |
| agenda / dice (sim) | event queue, seeded RNG | eventQueue / rng |
| applicant | joining proxy | JoinRequest |
| asker / ticket | reply address | ReplyTo / RequestID |
| bereft | (origin) leader changed; (custody) partner lost | leaderChanged; FenceBlocked |
| books (lab) | checks of the shop's invariants | invariants |
| bulletin | hub's broadcast | ArrowBroadcast |
| charter | founding secrets | BootstrapConfig |
| chore | lazy change; background work; extra processor | applyLazy; maintenance; BorrowProc |
| claim | wait queue of a key | keyQueue |
| clerk | a shelf's part in it | Participant |
| concede | adopt an uncommitted express give | AdoptGive |
| conduct / conductor (lab) | coordinator | runner |
| convoy | waiters that share an age | priority inheritance |
| crew (lab) | worker pool | workerPool |
| crowned | became leader | onLeader |
| desk | runs operations for a shelf | Executor |
| doubt (replica) | unsure state | unsureState |
| Doubt (route) | ask who leads | RefreshLeader |
| doze | idle connection is parked | park |
| entrust | send by courier | SendViaCourier |
| errand | operation in flight | request (`wire.OpRequest`) |
| escort / luggage | send objects with the operation | sendWithObjects |
| excused | retry that is not a sign of contention | BenignRetry |
| exhume | fetch it | FetchReplica |
| exiled | led outside its region | LedRemotely |
| farewell | least time to drain | minDrainTime |
| file / trim | publish it, drop it | UpdateDirectory / DropForward |
| Floor (shelf) | lowest counts for new stubs | HighWater |
| found / founder | create; also the answer `wire.Found` | Bootstrap; LookupResponse |
| Freeze / Thaw | snapshot, restore | Snapshot / Restore |
| gather | its package | exec |
| gear | GOMAXPROCS and heap profile | profile |
| grant | follower's lease promise | leasePromise |
| heir (atlas) | shelf that gets a retired one's objects | Successor |
| heir (replica) | target of a leadership transfer | transferee |
| holdup | who is late | WaitingOn |
| inquest | its coordinator | Coordinator |
| intake | work queue | workQueue |
| keeper | shelf's leader for one term | leader (`custody.Leader`) |
| keeperOf | oldest waiter for a key | oldestWaiter |
| knot / tie | keys joined by uncommitted operations | dependency set / union |
| lavish | thrift off | removed |
| Lead | who leads; a clue to an object's place | LeaderInfo; Hint |
| lean | raw syscalls and runtime tuning | rawio, runtimetune |
| leaver | object in a give | Transfer |
| ledger | access statistics | AccessStats |
| leisure | allowed fsync delay | SyncDelay |
| lend / loan | allocate a name; directory entry | Allocate / DirEntry |
| letter | message waiting for a commit | deferredMessage |
| lobby | early messages; unauthenticated connections | parked; handshake limiter |
| mail / post | addressed to a shelf | ShelfMessage / SendToShelf |
| mass | rate of remote operations | RemoteRate |
| mate | key used with another | coAccessed |
| mistrust / wary | stop using couriers for a while | courierBackoff |
| mourning | wait before a shelf is retired | --retire-after |
| note | forwarding pointer | Forward |
| office | the proxy's callbacks | the callbacks of `node.Node` |
| patience | any timeout; in two places a factor or a count | electionTimeout, --replace-after, syncTimeout, ... |
| peer (lab) | etcd and PostgreSQL; elsewhere another proxy | baselines |
| petition | admin command | CommandRequest |
| plea | deferred pre-vote | deferredPreVote |
| post (proxy) | piggyback buffer | piggyback |
| pouch | a courier's batch | CourierBatch |
| pulse | pings, clocks, reports | heartbeat + clockSync |
| ration | rate limit for a hot key | Throttle |
| regent | leader during bootstrap | bootstrapLeader |
| reign | term as leader, once caught up | LeaderTerm |
| relic | frozen replica | FrozenReplica |
| repeat | retry; duplicate hop; replayed receipt | retry; dedupWindow; replayReceipt |
| restless | candidate to migrate | candidates |
| rival | the want's busiest object | TakerLoad |
| roll call / present | readiness probe | ReadyProbe / ReadyAck |
| ruling | its answer (also types in trust and salvage) | CommandResponse; recovery plan |
| rumoured | seems remote, unconfirmed | MaybeRemote |
| rush | bypass pacing | SendNow |
| sabotage | mutation tests | mutation |
| salvage | disaster recovery | recovery |
| Secured | first version after bootstrap | FirstReplicated |
| seek / seeker | routed by key | Route / KeyRouted |
| settle | express give committed; run to fixpoint; cluster healthy | GiveCommitted; quiesce; still "settle" for the cluster |
| shun | fence a lost shelf | FenceLost |
| sighting | an operation's knowledge of an object | ObjectHint |
| sounding | RTT sample | RTTSample |
| standing / stand | election state, campaign | candidacy / campaign |
| station (lab) | per-machine agent | agent |
| steer | change voters; tune the runtime | Reconfigure; Tune |
| steward | metadata leader; also its voters | Controller; AtlasVoters |
| stir | mark a key for review | markDirty |
| strand (lab) | study of replica layouts | experiments/placement |
| summons | query a live shelf | InventoryRequest |
| survey | cluster status | ClusterStatus |
| tenant | the keeper's callbacks | Listener |
| testimony | its answer | InventoryPage |
| thrift | send first to the fastest quorum | pacer |
| tour, train, pool, jam | a busy object's circuit and backlog under pull | used only inside `exec/pull` |
| trail | recent writes; a want's progress | RecentWrites; LastSeen |
| troupe / cast (lab) | agents and their roles | agents / roles |
| turn | arrow update; turn to campaign | ArrowUpdate; campaignAt |
| uprooted | should not go home | ShouldStay |
| verdict | command result; recovery result | CommandResult; recovery plan |
| vouch | leader clears a restarted replica | RejoinIndex |
| waive | forget a passed object | DropPassed |
| witness | test hook; peer at start; recovery source | OnApply; catchUpPeers; responder; in the simulator, checker |
| word | highest value asserted; hello's verb | watermark; helloKind |

## Smaller words
| Was | Is |
|---|---|
| --patience, --mourning (fletch init) | --replace-after, --retire-after |
| `--patience` (lab) | `--wait-limit` |
| abridge | Shorten |
| abroad | remote, in another region |
| adaptive.AccessStats | access.Stats |
| allowance | retry budget |
| aside | stopping |
| BeginChore / EndChore / Steer | runtimetune.BorrowProc / ReturnProc / Tune |
| bench (lab) | MarkDown |
| bequeath (spec/parcels.pml) | handOver |
| carrier | the operation's first object |
| catch (a read) | sendOnCommit, serveDeparting |
| census (simulator) | knownKeys |
| chores (raftlog) | pendingWork |
| clean (custody) | fitForExpress |
| clerk (lab/load) | jobQueue |
| Confirm / After / shortly / eventually (custody) | OnCommit with NewEntry / Urgent / Soon / Lazy |
| crowd (of waiters) | longQueue |
| deny | answerNoReceipt |
| disowns (a follower, its entries) | lostEntries |
| doubt (transport; API's clock; clients) | checkOverdue; stale; uncertain |
| drive (a train) | sendTrain |
| era | recovery epoch |
| famine (simulator) | memoryShortage |
| fell (a leader) | cause a failover |
| fellow (transport) | direct |
| findings | RecoveryReport |
| floor (spec/voters.pml) | tombstone |
| founder (of buckets) | BucketCreator |
| founding (a shelf's state) | creating |
| gone (custody) | announce |
| guest | pending handshake |
| head (for a host) | exec.SetHost |
| hearsay, glance (lab) | statusAge, pollEvery |
| hedge | pacer.noteCommitted, sendDue |
| Hurried (wire) | Urgent |
| inert (replica) | FreezeBegun |
| keeper's lanes | giver (outbound) and taker (inbound), in the handoff |
| Knew (want) | KnownMoves |
| lent (a name) | allocated |
| letter (replica's tests) | packet |
| likeness | writeClass |
| mishap, wreck (simulator) | lostShelf, recoveryTrial |
| Named (atlas) | ProxyNamed |
| Outdates | CheckStale |
| Patience, patienceMs (clients) | HedgeAfter, hedgeAfterMs |
| patient (quorum) | waitForAll |
| plead / pronounce (pki) | sendJoinRequest / respond |
| probation | rejoinIndex |
| Recall (field of a request) | ReceiptFor |
| recall (recovery) | listNames |
| recollection | receiptLookup |
| rescue (of the atlas) | atlasRecovery |
| scribe (lab) | recorder |
| set out (a request) | Placement.Dispatch |
| show (a read) | reads.send |
| shunned (transport) | recentlyFailed |
| sought (transport) | dialOnce |
| stage, tell, tap (stories) | story.Stage, story.Run, story.Tap |
| standing, stranger (API's connections) | class, anonymous |
| strays (transport) | parked frames |
| surveyed, heir (JSON) | complete, successor |
| tend | step (a courier's batch); sweepObject |
| Together / Between (atlas) | SameRegion / ShelfRoundTrip |
| traffic | LaneState |
| visitor (an object) | lent object |
