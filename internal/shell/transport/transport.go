// Package transport carries messages between proxies, over mutual TLS.
//
// Sending never blocks. While the network and both ends are healthy, the
// messages from one proxy to another arrive once and in order; otherwise they
// may be lost or overtaken, which costs the core time and nothing else. Only
// proxies that the atlas pins are listened to.
//
// A proxy keeps standing links to its own region, to its fellow replicas and to
// one relay in each other region, which passes messages on without decoding
// them. So any proxy is two hops away, with no full mesh and no handshake on a
// request's path. Snapshots travel apart, on connections of their own.
package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// Config is what Links start from.
type Config struct {
	Identity *pki.Identity
	Atlas    *atlas.Atlas
	// Listener is the peer port. Links close it.
	Listener net.Listener
	// Deliver takes what has arrived. Several goroutines call it at once, and the
	// slice is reused when it returns. It may block, which holds the sender back,
	// but not once Close has been called. Among the messages may be a newer
	// *atlas.Atlas that the links asked for; it should come back by SetAtlas.
	Deliver func([]Envelope)
	// ReadSnapshot completes a message with the state of its snapshot, as that arrives,
	// before it is delivered. Nil puts it in Snapshot.Data.
	ReadSnapshot func(*replica.Message, io.Reader) error
	// Removed is called, once, if a peer says that this proxy has been removed.
	Removed func()
	// Refused, if set, is told of each attempt to link that a peer's machine turns
	// down. Its process has then probably died. It must not block.
	Refused func(object.ProxyID)
	// Admit lets proxies join through this one. Nil turns them away.
	Admit pki.Admit
	// Wall is the time against which join tokens expire; nil is the system's.
	Wall func() object.Millis
	// Emulate adds the delays of package world, and allows Slow and Isolate.
	Emulate bool
	// NoDelays leaves the delays to the network, even with Emulate.
	NoDelays bool
	Log      *slog.Logger
}

// Envelope is a message and the proxy that sent it.
type Envelope struct {
	From    object.ProxyID
	Message wire.Message
	Bytes   int // as it was encoded
}

// Stats is a reading of the gauges, and of the counts since the start.
type Stats struct {
	Standing  int    // links that this proxy wants
	Connected int    // of those, the ones that are up and answering
	Sent      uint64 // messages given to Send
	Received  uint64 // messages delivered
	Relayed   uint64 // frames passed on for others
	Dropped   uint64 // messages or relayed frames that found no way or no room
	Refused   uint64 // connections that never proved to be a member's
	WANBytes  uint64 // sent to other regions, with the overhead of TLS
}

// Links are one proxy's connections to all others. Any goroutine may call any
// method.
//
// There are no writing goroutines: whoever flushes makes the system call, which
// never blocks. One mutex therefore guards all routing and sending. Each
// connection has a goroutine that reads, and takes the mutex only briefly and
// never while it decodes or delivers.
type Links struct {
	config      Config
	self        object.ProxyID
	tls         *tls.Config
	incarnation uint64
	started     time.Time
	ctx         context.Context
	stop        context.CancelFunc
	tasks       sync.WaitGroup
	nudge       chan struct{} // asks for an early round of upkeep
	lobby       lobby
	encoders    chan struct{} // a semaphore on the snapshots in memory
	sayRemoved  sync.Once

	received, refused, wanBytes atomic.Uint64

	mu       sync.Mutex
	atlas    *atlas.Atlas
	replaced chan struct{} // closed when the atlas is
	peers    []*peer       // peers[i].id is i+1
	regions  []region
	home     atlas.RegionID
	rank     int     // this proxy's position among its region's members
	dirty    []*conn // those with bytes that await a flush
	strays   strays
	inquiry  bool          // a question about a newer atlas is due
	lastLink time.Duration // when there last was one
	lastSwap time.Duration // when a relay was last given up without having failed
	emulator *emulator     // nil in production
	counts   Stats

	lingerer    *time.Timer   // flushes the links that linger
	lingerUntil time.Duration // when it is set to do that
}

// Start listens and begins to connect.
func Start(config Config) (*Links, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.Wall == nil {
		config.Wall = func() object.Millis { return object.Millis(time.Now().UnixMilli()) }
	}
	l := &Links{
		config: config, self: config.Identity.ID(), tls: config.Identity.PeerConfig(),
		incarnation: rand.Uint64(), started: time.Now(),
		nudge: make(chan struct{}, 1), encoders: make(chan struct{}, maxEncoders), replaced: make(chan struct{}),
	}
	if config.Emulate {
		alarm, err := clock.NewAlarm()
		if err != nil {
			return nil, err
		}
		l.emulator = &emulator{alarm: alarm}
		l.tasks.Go(func() { alarm.Run(l.release) })
	}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.SetAtlas(config.Atlas)
	l.tasks.Go(l.listen)
	l.tasks.Go(l.keepUp)
	return l, nil
}

// Send queues a message until the next Flush, or drops it. It is encoded before
// Send returns, unless it is wire.Bulky.
func (l *Links) Send(to object.ProxyID, m wire.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Sent++
	now, target := l.now(), l.peer(to)
	switch {
	case target == nil || target.removed || target.cut || to == l.self:
		l.counts.Dropped++
	case wire.Bulky(m):
		l.sendBulky(target, m)
	default:
		if c := l.route(target, nil); c == nil {
			l.hold(frame{frameMessages, l.self, to, wire.Append(nil, m)}, nil, now)
		} else if l.prepare(c, target, now) {
			c.out.message(l.self, to, m)
			c.hurried = c.hurried || target.region == l.home || wire.Urgent(m)
		}
	}
}

// Flush sends what is queued, with one write for each link.
func (l *Links) Flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flush()
}

// SetAtlas changes who is listened to and which links stand. Older versions are
// ignored.
func (l *Links) SetAtlas(a *atlas.Atlas) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.atlas != nil && a.Version <= l.atlas.Version {
		return
	}
	l.atlas = a
	l.plan()
	close(l.replaced)
	l.replaced = make(chan struct{})
	l.wake()
}

// Stats reads the gauges and counts.
func (l *Links) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.counts
	s.Received, s.Refused, s.WANBytes = l.received.Load(), l.refused.Load(), l.wanBytes.Load()
	for _, p := range l.peers {
		if l.wants(p) {
			s.Standing++
			if p.healthy() {
				s.Connected++
			}
		}
	}
	return s
}

// Close ends all connections. Nothing is delivered after it returns.
func (l *Links) Close() error {
	l.awaitDelayed()
	l.mu.Lock()
	l.stop()
	for _, p := range l.peers {
		l.hangUp(p, net.ErrClosed)
	}
	if l.emulator != nil {
		l.emulator.alarm.Close()
	}
	l.mu.Unlock()
	err := l.config.Listener.Close()
	l.tasks.Wait()
	return err
}

// now is monotonic and never 0, which stands for "never".
func (l *Links) now() time.Duration { return time.Since(l.started) + 1 }

func (l *Links) peer(id object.ProxyID) *peer {
	if id == 0 || int(id) > len(l.peers) {
		return nil
	}
	return l.peers[id-1]
}

func (l *Links) currentAtlas() (a *atlas.Atlas, replaced <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.atlas, l.replaced
}

// spawn starts a task unless the links are closing. The caller holds the mutex.
func (l *Links) spawn(task func()) {
	if l.ctx.Err() == nil {
		l.tasks.Go(task)
	}
}

// sleep reports false if the links were closed meanwhile.
func (l *Links) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *Links) deliver(batch []Envelope) {
	l.received.Add(uint64(len(batch)))
	l.config.Deliver(batch)
}
