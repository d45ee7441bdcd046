package proxy

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/budget"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/origin"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/salvage"
	"github.com/halden-market/fletch/internal/timeshare"
	"github.com/halden-market/fletch/internal/wire"
)

// Proxy is the core of one proxy. It only connects the parts, each of which has
// its own state.
type Proxy struct {
	config Config
	clock  Clock
	host   *replica.Host
	router *route.Router
	origin *origin.Origin
	share  *timeshare.Scheduler

	shelves []*shelfReplica  // by ascending ID
	relics  []*salvage.Relic // of shelves that are being recovered
	atlas   *atlasReplica    // nil unless this proxy is a steward

	modules   modules
	catchUp   catchUp
	intake    intake
	throttles budget.Throttles
	lobby     lobby
	post      post
	pulse     pulse
	counts    Stats      // of reigns that have ended
	aside     bool       // it is about to stop
	atlasPoll *atlasPoll // while this proxy recovers the atlas
	// founded is the newest version of the atlas whose new groups have been started.
	founded atlas.Version

	own               []wire.Message // sent to itself in this round
	out               Output
	startedAt, tickAt time.Duration
}

// New starts a core. Proxy 1 of an atlas fresh from atlas.Found founds the cluster.
func New(config Config, now Clock) (*Proxy, error) {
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
	p := &Proxy{config: config, share: timeshare.New(config.CPU)}
	p.router = route.New(config.Self, atlas.NewView(config.Atlas), now.Mono+uptime, config.Log, p.send)
	p.origin = origin.New(p.router, (*office)(p), random.Uint64()>>1)
	p.host = &replica.Host{
		Self: config.Self, Rand: random, Log: config.Log, Segment: config.Segment,
		Send: func(to object.ProxyID, m *replica.Message) {
			m.Early = p.router.View.Version < atlas.Secured
			p.send(to, m)
		},
	}
	p.setClock(now)
	p.host.Start()
	p.startedAt = p.router.Now
	p.pulse.start(p)
	for i, saved := range config.Saved {
		config.Saved[i] = replica.Saved{}
		if p.host.Tombstone(saved) {
			continue
		}
		if err := p.open(saved); err != nil {
			return nil, err
		}
	}
	p.config.Saved = nil
	if p.atlas != nil {
		p.atlas.group.Advance() // a founder that has not replayed its log would take itself for alone, and abdicate
	}
	p.dropReplacedAtlas()
	p.foundGroups()
	p.measureMemory()
	p.catchUp.review(p)
	return p, nil
}

// setClock shifts monotonic time off zero, which the parts use for "never".
func (p *Proxy) setClock(now Clock) {
	p.clock = now
	p.router.Now, p.host.Now, p.host.Wall = now.Mono+uptime, now.Mono+uptime, now.Wall
}

// uptime is that shift.
const uptime = time.Minute

// Begin starts a round.
func (p *Proxy) Begin(now Clock) {
	p.setClock(now)
	p.intake.room = roundWork
	p.share.BeginRound()
	clear(p.out.Sends)
	p.out = Output{Sends: p.out.Sends[:0]}
}

// Synced reports that the writes up to an Output's Serial are on disk.
func (p *Proxy) Synced(serial uint64) { p.host.Synced(serial) }

// AtlasSaved reports that a version of the atlas is on disk.
func (p *Proxy) AtlasSaved(version atlas.Version) {
	p.pulse.savedAtlas = max(p.pulse.savedAtlas, version)
	p.pulse.reportAt = min(p.pulse.reportAt, p.router.Now+replica.TickEvery)
}

// Suspect reports a sign that a proxy has died: its port refuses connections. If
// that is wrong, it costs an election at most.
func (p *Proxy) Suspect(id object.ProxyID) {
	p.host.Suspect(id)
	p.router.Tree.Suspect(id)
}

// Finish ends a round.
func (p *Proxy) Finish() *Output {
	p.intake.drain(p)
	p.settle()
	p.resumeCostly()
	if p.router.Now >= p.tickAt {
		p.tickAt = p.router.Now + replica.TickEvery
		p.tick()
	}
	p.origin.Resend()
	for _, reads := range p.router.DueReads() {
		p.origin.Share(reads)
	}
	for again := true; again; {
		p.settle()
		p.router.Flush()
		for _, s := range p.shelves {
			s.propose()
		}
		again = p.step()
	}
	p.out.Writes, p.out.Serial, p.out.Checkpoints = p.host.Drain()
	p.out.Wake = p.wake() - uptime
	return &p.out
}

// resumeCostly sends the deferred calls whose turn has come after their objects,
// which are most likely still here.
func (p *Proxy) resumeCostly() {
	for e := p.share.Next(p.router.Now); e != nil; e = p.share.Next(p.router.Now) {
		p.seek(0, e)
	}
}

// settle lets the parts react to each other until none has anything left to do.
func (p *Proxy) settle() {
	for p.step() {
	}
}

func (p *Proxy) step() (progressed bool) {
	for i := 0; i < len(p.own); i++ {
		p.Receive(p.config.Self, p.own[i])
		progressed = true
	}
	clear(p.own)
	p.own = p.own[:0]
	if p.atlas != nil && p.atlas.advance() {
		progressed = true
	}
	for _, s := range p.shelves {
		progressed = s.advance() || progressed
	}
	return p.lobby.retry(p) || progressed || len(p.own) > 0
}

func (p *Proxy) tick() {
	p.foundGroups()
	p.freezeLost()
	p.dropGroups()
	p.router.Regent = p.regent()
	if p.atlas != nil {
		p.atlas.tick()
	}
	for _, s := range p.shelves {
		s.tick()
	}
	p.measureMemory()
	p.throttles.NoteSync(p.host.SyncTime())
	p.catchUp.tick(p)
	p.tickAtlasPoll()
	p.pulse.tick(p)
	p.origin.Tick()
	p.share.Tick(p.router.Now)
	p.router.Tick()
	p.out.Sends = p.post.tick(p.out.Sends)
	p.lobby.due = true
}

func (p *Proxy) wake() time.Duration {
	wake := p.tickAt
	sooner := func(at time.Duration, needed bool) {
		if needed {
			wake = min(wake, at)
		}
	}
	sooner(p.router.Wake())
	sooner(p.router.Now, p.intake.len() > 0)
	sooner(p.origin.Wake())
	sooner(p.share.Wake())
	sooner(p.host.Wake())
	for _, s := range p.shelves {
		if s.keeper != nil {
			sooner(s.keeper.Wake())
			sooner(s.group.Wake())
			sooner(p.router.Now, s.desk.Busy())
		}
	}
	return wake
}

func (p *Proxy) send(to object.ProxyID, m wire.Message) {
	switch to {
	case 0:
	case p.config.Self:
		p.own = append(p.own, m)
	default:
		if !p.post.defers(to, m) {
			p.out.Sends = append(p.post.release(p.out.Sends, to), Send{to, m})
		}
	}
}
