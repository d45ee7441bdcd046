package transport

import (
	"slices"
	"time"
)

// route picks the link for a frame, or returns nil if there is none. came is
// the peer that passed the frame on, or nil if it is this proxy's own.
//
// The longest way is through a neighbour at home, a relay abroad and a neighbour
// of that relay. A frame crosses between regions only into its target's, and
// goes to a neighbour only if it did not come from one, so it cannot loop.
func (l *Links) route(target, came *peer) *conn {
	if target.conn != nil {
		// Even if it is overdue: going around a slow target would not make it faster.
		return target.conn
	}
	if target.region != l.home {
		if via := l.wayInto(&l.regions[target.region]); via != nil {
			return via.conn
		}
	}
	if came == nil || came.region != l.home {
		// A neighbour has other relays, and going through it needs no handshake.
		if via := l.firstHealthy(l.regions[l.home].members); via != nil {
			return via.conn
		}
	}
	return nil
}

// wayInto finds a healthy link into another region. It keeps to one for as long
// as it can, because a change lets messages overtake each other.
func (l *Links) wayInto(r *region) *peer {
	switch {
	case r.via != nil && r.via.healthy() && (r.via == r.relay || r.relay == nil || !r.relay.healthy()):
	case r.relay != nil && r.relay.healthy():
		r.via = r.relay
	default:
		if r.via != nil {
			l.wake()
		}
		r.via = l.firstHealthy(r.members)
	}
	return r.via
}

func (l *Links) firstHealthy(members []*peer) *peer {
	for i := range members {
		if p := members[(l.rank+i)%len(members)]; p.healthy() {
			return p
		}
	}
	return nil
}

// forward passes on a frame of messages without decoding them.
func (l *Links) forward(f frame, came *peer, now time.Duration) {
	if !l.tryForward(f, came, now) {
		f.body = slices.Clone(f.body)
		l.hold(f, came, now)
		if came.region != l.home {
			// This relay answers pings, so nothing else would make the origin bypass it.
			l.signal(came.conn, frameNoWay, uint64(f.to), now)
		}
	}
}

// tryForward reports false if it is worth trying again later.
func (l *Links) tryForward(f frame, came *peer, now time.Duration) bool {
	target := l.peer(f.to)
	if target == nil {
		l.suspectNewerAtlas(came)
		return false
	}
	if target.removed {
		l.counts.Dropped++
		return true
	}
	c := l.route(target, came)
	if c != nil && l.prepare(c, target, now) {
		c.out.frame(f)
		c.hurried = c.hurried || came != nil && came.region == target.region
	}
	return c != nil
}

const (
	maxStrayBytes = 1 << 20
	maxStrays     = 4096
	strayLife     = time.Second
)

// strays are frames that wait a moment for a link or for a newer atlas, which
// saves the core a timeout whenever a proxy starts or joins.
type strays struct {
	frames []stray
	bytes  int
}

type stray struct {
	frame
	came  *peer
	since time.Duration
}

func (l *Links) hold(f frame, came *peer, now time.Duration) {
	if l.strays.bytes+len(f.body) > maxStrayBytes || len(l.strays.frames) == maxStrays {
		l.counts.Dropped++
		return
	}
	l.strays.frames = append(l.strays.frames, stray{f, came, now})
	l.strays.bytes += len(f.body)
}

func (l *Links) retryStrays(now time.Duration) {
	waiting := l.strays.frames
	l.strays = strays{}
	for _, s := range waiting {
		if now-s.since > strayLife {
			l.counts.Dropped++
		} else if !l.tryForward(s.frame, s.came, now) {
			l.hold(s.frame, s.came, s.since)
		}
	}
}
