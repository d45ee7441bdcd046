package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
	"github.com/halden-market/fletch/internal/core/recovery"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Node is the core of one proxy. It only connects the parts, each of which has
// its own state.
type Node struct {
	config    Config
	clock     Clock
	host      *replica.Host
	router    *locate.Router
	placement exec.Placement
	origin    *origin.Origin
	share     *timeshare.Scheduler

	shelves        []*shelfReplica           // by ascending ID
	frozenReplicas []*recovery.FrozenReplica // of shelves that are being recovered
	atlas          *atlasReplica             // nil unless this proxy is a steward

	modules   modules
	catchUp   catchUp
	workQueue workQueue
	throttles budget.Throttles
	parked    parked
	piggyback piggyback
	heartbeat heartbeat
	counts    Stats      // of reigns that have ended
	aside     bool       // it is about to stop
	atlasPoll *atlasPoll // while this proxy recovers the atlas
	// created is the newest version of the atlas whose new groups have been started.
	created atlas.Version

	own               []wire.Message // sent to itself in this round
	out               Output
	startedAt, tickAt time.Duration
}

// New starts a core. Proxy 1 of an atlas fresh from atlas.Found founds the cluster.
func New(config Config, now Clock) (*Node, error) {
	if config.Atlas.Proxy(config.Self) == nil {
		return nil, errors.New("the atlas does not know this proxy")
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.Segment == 0 {
		config.Segment = 1 << 20
	}
	random := rand.New(rand.NewPCG(config.Seed, uint64(config.Self)))
	n := &Node{config: config, share: timeshare.New(config.CPU)}
	n.router = locate.NewRouter(env.New(config.Self, atlas.NewView(config.Atlas), now.Mono+uptime, config.Log, n.send))
	n.choosePlacement()
	n.origin = origin.New(n.router, (*callbacks)(n), n.placement, random.Uint64()>>1)
	n.host = &replica.Host{
		Self: config.Self, Rand: random, Log: config.Log, Segment: config.Segment,
		Send: func(to object.ProxyID, m *replica.Message) {
			m.Early = n.router.View.Version < atlas.FirstReplicated
			n.send(to, m)
		},
	}
	n.setClock(now)
	n.host.Start()
	n.startedAt = n.router.Now
	n.heartbeat.start(n)
	for i, saved := range config.Saved {
		config.Saved[i] = replica.Saved{}
		if n.host.Tombstone(saved) {
			continue
		}
		if err := n.open(saved); err != nil {
			return nil, err
		}
	}
	n.config.Saved = nil
	if n.atlas != nil {
		n.atlas.group.Advance() // a founder that has not replayed its log would take itself for alone, and abdicate
	}
	n.dropReplacedAtlas()
	n.createGroups()
	n.measureMemory()
	n.catchUp.review(n)
	return n, nil
}

// setClock shifts monotonic time off zero, which the parts use for "never".
func (n *Node) setClock(now Clock) {
	n.clock = now
	n.router.Now, n.host.Now, n.host.Wall = now.Mono+uptime, now.Mono+uptime, now.Wall
}

// uptime is that shift.
const uptime = time.Minute

// Begin starts a round.
func (n *Node) Begin(now Clock) {
	n.setClock(now)
	n.workQueue.room = roundWork
	n.share.BeginRound()
	clear(n.out.Sends)
	n.out = Output{Sends: n.out.Sends[:0]}
}

// Synced reports that the writes up to an Output's Serial are on disk.
func (n *Node) Synced(serial uint64) { n.host.Synced(serial) }

// AtlasSaved reports that a version of the atlas is on disk.
func (n *Node) AtlasSaved(version atlas.Version) {
	n.heartbeat.savedAtlas = max(n.heartbeat.savedAtlas, version)
	n.heartbeat.reportAt = min(n.heartbeat.reportAt, n.router.Now+replica.TickEvery)
}

// Suspect reports a sign that a proxy has died: its port refuses connections. If
// that is wrong, it costs an election at most.
func (n *Node) Suspect(id object.ProxyID) {
	n.host.Suspect(id)
	n.router.Tree.Suspect(id)
}

// Finish ends a round.
func (n *Node) Finish() *Output {
	n.workQueue.drain(n)
	n.quiesce()
	n.resumeCostly()
	if n.router.Now >= n.tickAt {
		n.tickAt = n.router.Now + replica.TickEvery
		n.tick()
	}
	n.origin.Resend()
	for _, reads := range n.router.DueReads() {
		n.origin.Share(reads)
	}
	for again := true; again; {
		n.quiesce()
		n.router.Flush()
		for _, s := range n.shelves {
			s.propose()
		}
		again = n.step()
	}
	n.out.Writes, n.out.Serial, n.out.Checkpoints = n.host.Drain()
	n.out.Wake = n.wake() - uptime
	return &n.out
}

// resumeCostly sends the deferred calls whose turn has come after their objects,
// which are most likely still here.
func (n *Node) resumeCostly() {
	for e := n.share.Next(n.router.Now); e != nil; e = n.share.Next(n.router.Now) {
		n.route(0, e)
	}
}

// quiesce lets the parts react to each other until none has anything left to do.
func (n *Node) quiesce() {
	for n.step() {
	}
}

func (n *Node) step() (progressed bool) {
	for i := 0; i < len(n.own); i++ {
		n.Receive(n.config.Self, n.own[i])
		progressed = true
	}
	clear(n.own)
	n.own = n.own[:0]
	if n.atlas != nil && n.atlas.advance() {
		progressed = true
	}
	for _, s := range n.shelves {
		progressed = s.advance() || progressed
	}
	return n.parked.retry(n) || progressed || len(n.own) > 0
}

func (n *Node) tick() {
	n.createGroups()
	n.freezeLost()
	n.dropGroups()
	n.router.BootstrapLeader = n.bootstrapLeader()
	if n.atlas != nil {
		n.atlas.tick()
	}
	for _, s := range n.shelves {
		s.tick()
	}
	n.measureMemory()
	n.throttles.NoteSync(n.host.SyncTime())
	n.catchUp.tick(n)
	n.tickAtlasPoll()
	n.heartbeat.tick(n)
	n.origin.Tick()
	n.share.Tick(n.router.Now)
	n.router.Tick()
	n.out.Sends = n.piggyback.tick(n.out.Sends)
	n.parked.due = true
}

func (n *Node) wake() time.Duration {
	wake := n.tickAt
	sooner := func(at time.Duration, needed bool) {
		if needed {
			wake = min(wake, at)
		}
	}
	sooner(n.router.Wake())
	sooner(n.router.Now, n.workQueue.len() > 0)
	sooner(n.origin.Wake())
	sooner(n.share.Wake())
	sooner(n.host.Wake())
	for _, s := range n.shelves {
		if s.leader != nil {
			sooner(s.leader.Wake())
			sooner(s.group.Wake())
			sooner(n.router.Now, s.executor.Busy())
		}
	}
	return wake
}

func (n *Node) send(to object.ProxyID, m wire.Message) {
	switch to {
	case 0:
	case n.config.Self:
		n.own = append(n.own, m)
	default:
		if !n.piggyback.defers(to, m) {
			n.out.Sends = append(n.piggyback.release(n.out.Sends, to), Send{to, m})
		}
	}
}
