package transport

import (
	"crypto/tls"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/wire"
)

// maxQueued bounds the bytes that wait on one link. A message of any size is
// let in below it, so that none is too large ever to be sent.
const maxQueued = 16 << 20

// conn is a link to one peer. base.mu guards all that changes.
type conn struct {
	peer        *peer
	tls         *tls.Conn
	socket      *socket
	incarnation uint64         // the peer's
	newest      format.Version // of the peer's build

	out     outbox
	dirty   bool          // it is in sender.dirty
	hurried bool          // it has bytes that must not linger
	sealed  time.Duration // when a batch that could have lingered was last closed
	wrote   time.Duration // when any batch last was
	// pace is the peer's, and toldPace is this proxy's as the peer knows it.
	pace, toldPace time.Duration
	lastDue        time.Duration // when its last delayed batch leaves

	born, heard, spoke time.Duration
	used               time.Duration // for anything but pings
	pinged, ponged     time.Duration
	padded             time.Duration
	pingDue            bool // the next batch ends with a ping
	unconfirmed        unconfirmed
	rtt                time.Duration
	watch              *time.Timer // runs while a ping is unanswered
	slowSince          time.Duration
	overdue            bool // until the next pong
	lags               bool // until the next prompt one
	retired            bool // it is about to be ended as unwanted
}

// output takes the batches that a sender has sealed. The caller holds the mutex.
type output interface {
	// write sends the next size bytes of a link's outbox, now or later, and in order.
	write(c *conn, size int)
	// lag is the delay that the output adds on the way to a peer.
	lag(p *peer) time.Duration
}

// socketOutput writes at once. It is the only output in production.
type socketOutput struct{ table *peerTable }

func (o socketOutput) write(c *conn, size int) {
	if c.peer.conn == c && !c.peer.cut {
		if _, err := c.tls.Write(c.out.peek(size)); err != nil {
			o.table.hangUp(c.peer, err)
		}
	}
	c.out.discard(size)
}

func (socketOutput) lag(*peer) time.Duration { return 0 }

// sender queues frames on links and decides when each link is written. It also pings
// the links (probe.go) and passes on the frames of others (forward.go).
//
// It never blocks: a frame that finds no room is dropped and counted. A link is in
// dirty exactly while it has bytes that no flush has sealed. Callers hold the mutex.
type sender struct {
	*base
	table  *peerTable
	output output
	// unknownTarget is called when a peer passes on a frame for a proxy that the atlas lacks.
	unknownTarget func(came *peer)

	pace, gap   atomic.Int64 // see Links.SetPace
	dirty       []*conn
	parked      parkedFrames
	squeezer    squeezer
	stalled     *peer         // whose link was lately found broken
	lingerer    *time.Timer   // flushes the links that linger
	lingerUntil time.Duration // when it is set to do that
}

// send queues one of this proxy's own messages.
func (s *sender) send(target *peer, m wire.Message) {
	now, to := s.now(), target.id
	c, detoured := s.route(target, nil, now)
	if c == nil {
		s.park(frame{frameMessages, s.self, to, wire.Append(nil, m)}, nil, now)
		return
	}
	if !s.prepare(c, target, now) {
		return
	}
	switch {
	case detoured:
		c.out.frame(frame{frameDetoured, s.self, to, wire.Append(nil, m)})
	case s.table.atlas.Format.InUse >= squeezeSince:
		c.out.squeezedMessage(s.self, to, m, &s.squeezer)
	default:
		c.out.message(s.self, to, m)
	}
	c.hurried = c.hurried || target.region == s.table.home || wire.Urgent(m)
}

// prepare readies a link to take a frame for target, if it has room.
func (s *sender) prepare(c *conn, target *peer, now time.Duration) bool {
	if c.out.size()+c.socket.backlogged() >= maxQueued {
		s.drop(target)
		return false
	}
	c.pingDue = c.pingDue || now-c.pinged > probeDirectEvery || c.peer != target && now-c.pinged > probeEvery
	c.used = now
	s.touch(c, now)
	return true
}

// drop counts a frame that is given up. Its target may be unknown.
func (s *sender) drop(target *peer) {
	s.counts.Dropped++
	if target != nil {
		target.lost = true
	}
}

// touch puts a link on the list for the next flush.
func (s *sender) touch(c *conn, now time.Duration) {
	c.spoke = now
	if !c.dirty {
		c.dirty = true
		s.dirty = append(s.dirty, c)
	}
}

// signal queues a control frame for the link's other end.
func (s *sender) signal(c *conn, kind frameKind, number uint64, now time.Duration) {
	if s.prepareControl(c, now) {
		c.out.signal(kind, number)
	}
}

// pass queues a search or its answer.
func (s *sender) pass(c *conn, f frame, now time.Duration) {
	s.pad(c, now)
	if s.prepareControl(c, now) {
		c.out.frame(f)
	}
}

// prepareControl readies a link to take a control frame. These may exceed maxQueued,
// within reason, or a link that is merely full would pass for dead.
func (s *sender) prepareControl(c *conn, now time.Duration) bool {
	if c.out.size()+c.socket.backlogged() >= 2*maxQueued {
		return false
	}
	c.hurried = true
	s.touch(c, now)
	return true
}

// Requests that cross between regions have a long way to go anyhow, so on a link
// that has just been written they linger, to share a packet with later ones.
// A quiet link never waits,
// and the holder of a hot object gets a few large packets from each relay, not
// thousands of small ones. The more links are that busy, the longer they linger.
const (
	leastLinger = 8 * time.Millisecond
	mostLinger  = 20 * time.Millisecond
)

// SetPace sets the least time between two writes on any link, at both of its ends. It holds for urgent messages too.
//
// Gap is the least time between this proxy's rounds. That much of any pace is kept anyway, and a
// batch that was put off within it would wait until the proxy next wakes.
func (l *Links) SetPace(pace, gap time.Duration) {
	l.sender.pace.Store(int64(pace))
	l.sender.gap.Store(int64(gap))
}

func (s *sender) flush() {
	now := s.now()
	s.rerouteStray(now)
	lingering, pace := s.dirty[:0], time.Duration(s.pace.Load())
	linger := min(max(time.Duration(len(s.dirty))*time.Millisecond, leastLinger), mostLinger)
	for _, c := range s.dirty {
		due := c.wrote + max(pace, c.pace)
		if !c.hurried {
			due = max(due, c.sealed+linger)
		}
		due -= time.Duration(s.gap.Load())
		if now < due {
			lingering = append(lingering, c)
			s.flushBy(due, now)
			continue
		}
		if !c.hurried {
			c.sealed = now
		}
		if pace != c.toldPace {
			c.toldPace = pace
			c.out.signal(framePace, uint64(pace))
		}
		c.wrote = now
		c.dirty = false
		c.hurried = false
		s.track(c, now)
		s.output.write(c, c.out.seal())
	}
	clear(s.dirty[len(lingering):])
	s.dirty = lingering
}

// flushBy makes sure of another flush no later than due.
func (s *sender) flushBy(due, now time.Duration) {
	switch {
	case s.lingerUntil > now && s.lingerUntil <= due:
		return
	case s.lingerer == nil:
		s.lingerer = time.AfterFunc(due-now, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.flush()
		})
	default:
		s.lingerer.Reset(due - now)
	}
	s.lingerUntil = due
}
