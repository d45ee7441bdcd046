package transport

import (
	"slices"
	"time"
)

// forward passes on a frame of messages without decoding them.
func (s *sender) forward(f frame, came *peer, now time.Duration) {
	if !s.tryForward(f, came, now) {
		f.body = slices.Clone(f.body)
		s.park(f, came, now)
		if came.region != s.table.home {
			// This relay answers pings, so nothing else would make the origin bypass it.
			s.signal(came.conn, frameNoWay, uint64(f.to), now)
		}
	}
}

// tryForward reports false if it is worth trying again later.
func (s *sender) tryForward(f frame, came *peer, now time.Duration) bool {
	target := s.table.peer(f.to)
	if target == nil {
		s.unknownTarget(came)
		return false
	}
	if target.removed() {
		s.counts.Dropped++
		return true
	}
	var c *conn
	detoured := f.kind == frameDetoured
	if detoured {
		c = s.table.onward(target)
	} else {
		c, detoured = s.route(target, came, now)
	}
	if detoured {
		f.kind = frameDetoured
	}
	if c != nil && s.prepare(c, target, now) {
		c.out.frame(f)
		c.hurried = c.hurried || detoured || came == nil || came.region == target.region
	}
	return c != nil
}

// reroute sends another way what an overdue link has not confirmed. The frames for its own peer stay, until that has a detour.
func (s *sender) reroute(c *conn, now time.Duration) {
	for frames := c.unconfirmed.take(); len(frames) > 0; {
		f, rest, _ := cutFrame(frames)
		if f.to == c.peer.id && (!c.peer.broken(now) || !c.peer.detour.open(now)) {
			c.unconfirmed.keep(frames[:len(frames)-len(rest)])
		} else {
			s.sendAgain(f, now)
		}
		frames = rest
	}
}

// rerouteStray sends another way what links had not confirmed when they ended.
func (s *sender) rerouteStray(now time.Duration) {
	for len(s.table.stray) > 0 {
		var f frame
		f, s.table.stray, _ = cutFrame(s.table.stray)
		s.sendAgain(f, now)
	}
	s.table.stray = nil
}

func (s *sender) sendAgain(f frame, now time.Duration) {
	// Whence another's frame came is forgotten, so it counts as a neighbour's, which has the fewest ways to go.
	came := s.table.peer(s.self)
	if f.from == s.self && f.kind == frameMessages {
		came = nil
	}
	if !s.tryForward(f, came, now) {
		s.park(f, came, now)
	}
}

const (
	maxParkedBytes = 1 << 20
	maxParked      = 4096
	parkedLife     = time.Second
)

// parkedFrames are frames that wait a moment for a link or for a newer atlas, which
// saves the core a timeout whenever a proxy starts or joins.
type parkedFrames struct {
	frames []parkedFrame
	bytes  int
}

type parkedFrame struct {
	frame
	came  *peer
	since time.Duration
}

func (s *sender) park(f frame, came *peer, now time.Duration) {
	if s.parked.bytes+len(f.body) > maxParkedBytes || len(s.parked.frames) == maxParked {
		s.drop(s.table.peer(f.to))
		return
	}
	s.parked.frames = append(s.parked.frames, parkedFrame{f, came, now})
	s.parked.bytes += len(f.body)
}

func (s *sender) retryParked(now time.Duration) {
	waiting := s.parked.frames
	s.parked = parkedFrames{}
	for _, w := range waiting {
		if now-w.since > parkedLife {
			s.drop(s.table.peer(w.to))
		} else if !s.tryForward(w.frame, w.came, now) {
			s.park(w.frame, w.came, w.since)
		}
	}
}
