package transport

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// A search is repeated after seekEvery. That doubles up to seekDoublings times while none is answered, since the peer is then probably dead.
	seekEvery     = 250 * time.Millisecond
	seekDoublings = 3
	// thirdRegions is how many regions one search tries, beside those of its two ends.
	thirdRegions = 3
	// wideSearches follow a first that has failed, and between them try every region. By lots alone, the only way might be found after the frames for it had expired.
	wideSearches = 3
	// wideRegions is how many regions each of them tries, at least.
	wideRegions = 12
	// A detour that has not answered for detourDoubted gives way to any other, and after detourLife it is not used.
	detourDoubted = upkeepEvery + seekEvery
	detourLife    = 2 * time.Second
)

// detour is a way to a peer through some other proxy, for when the usual way is broken.
//
// Silence on a link does not say whether the link or the peer has failed, and no third proxy can vouch for a way
// that it is not using. So a way is proved from end to end. A frameSeek goes out through a few other proxies, each of
// which passes it onward just as it would a frameDetoured. The peer answers each with a frameFound, which retraces its
// steps, and the first to come back has found the fastest detour. A dead peer has none, so nothing goes round for it.
// The search is repeated, through that proxy alone while it answers, for as long as the usual way is broken.
//
// Each step onward reaches the target or its region, and a frame takes only one detour, so none can loop.
type detour struct {
	via           *peer
	since         time.Duration // when the answers began that have come without a break
	sought, found time.Duration // the last search and the last answer
	asked         time.Duration // the peer's last search for this proxy
	misses        int           // searches since that answer
}

func (d *detour) answeredWithin(limit, now time.Duration) bool {
	return d.via != nil && d.via.healthy() && now-d.found < limit
}

func (d *detour) open(now time.Duration) bool { return d.answeredWithin(detourLife, now) }

// wanted reports whether the peer is seeking a detour too.
func (d *detour) wanted(now time.Duration) bool { return d.asked != 0 && now-d.asked < detourLife }

// answered takes a frameFound. It keeps to one way for as long as it can, because a change lets messages overtake each other.
func (d *detour) answered(via *peer, now time.Duration) {
	if via != d.via && d.answeredWithin(detourDoubted, now) {
		return
	}
	if d.via == nil || now-d.found >= detourLife {
		d.since = now
	}
	d.via, d.found, d.misses = via, now, 0
}

// Detoured lists the proxies that answer only by a detour or in small packets, and have for longer than a passing stall would last.
func (l *Links) Detoured() (ids []object.ProxyID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	for _, p := range l.table.peers {
		unlinked := p.conn == nil || now-p.conn.ponged > deadAfter && p.conn.overdue
		if unlinked && p.detour.open(now) && now-p.detour.since > deadAfter || p.losesLargePackets(now) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// seek searches for a detour, unless it has just done so.
func (s *sender) seek(target *peer, now time.Duration) {
	d := &target.detour
	if d.sought != 0 && now-d.sought < seekEvery<<min(d.misses/2, seekDoublings) || target.cut {
		return
	}
	d.sought = now
	d.misses++
	s.padSuspects(target, now)
	candidates := []*peer{d.via}
	if !d.answeredWithin(detourDoubted, now) {
		candidates = s.table.candidates(target, d.misses-1)
	}
	for _, via := range candidates {
		s.pass(via.conn, frame{frameSeek, s.self, target.id, trail(0).bytes()}, now)
	}
}

// candidates picks a healthy peer in this region, in the target's, in the nearest others and in one more, or for a wide search in its
// share of all. Failed counts the searches before this one.
// It draws lots, so that repeated searches try every peer in the end.
func (t *peerTable) candidates(target *peer, failed int) []*peer {
	var ends, thirds []*peer
	for i := range t.regions {
		switch p := anyHealthy(t.regions[i].members); {
		case p == nil:
		case p.region == t.home || p.region == target.region:
			ends = append(ends, p)
		default:
			thirds = append(thirds, p)
		}
	}
	wide, share := failed >= 1 && failed <= wideSearches, max(wideRegions, (len(thirds)+wideSearches-1)/wideSearches)
	if wide && len(thirds) > share {
		first := min((failed-1)*share, len(thirds)-share)
		return append(ends, thirds[first:first+share]...)
	}
	if len(thirds) > thirdRegions && !wide {
		slices.SortFunc(thirds, func(a, b *peer) int { return cmp.Compare(a.conn.rtt, b.conn.rtt) })
		nearest, others := thirds[:thirdRegions-1], thirds[thirdRegions-1:]
		return slices.Concat(ends, nearest, []*peer{anyHealthy(others)})
	}
	return append(ends, thirds...)
}

// trail is the body of a frameSeek or a frameFound: a stack of the proxies between its ends, of which there are at most two.
type trail uint64

func (t trail) push(id object.ProxyID) trail { return t<<32 | trail(id) }
func (t trail) pop() trail                   { return t >> 32 }
func (t trail) top() object.ProxyID          { return object.ProxyID(uint32(t)) }
func (t trail) bytes() []byte                { return binary.BigEndian.AppendUint64(nil, uint64(t)) }

// onSeek answers a search, or passes it onward.
func (s *sender) onSeek(came *conn, f frame, now time.Duration) {
	origin, target := s.table.peer(f.from), s.table.peer(f.to)
	if origin == nil || target == nil || origin.cut {
		return
	}
	if f.to == s.self {
		origin.detour.asked = now
		s.pass(came, frame{frameFound, s.self, f.from, f.body}, now)
		return
	}
	switch c := s.table.onward(target); {
	case c == nil:
	case c.peer == origin: // the seeker is itself this proxy's relay, so a later search needs another link
		s.table.dialOnce(target, now)
	default:
		s.pass(c, frame{frameSeek, f.from, f.to, trail(f.number()).push(s.self).bytes()}, now)
	}
}

// onFound takes a detour into use, or passes the answer back.
func (s *sender) onFound(came *conn, f frame, now time.Duration) {
	if f.to != s.self {
		rest := trail(f.number()).pop()
		if next := s.table.peer(cmp.Or(rest.top(), f.to)); next != nil && next.conn != nil {
			s.pass(next.conn, frame{frameFound, f.from, f.to, rest.bytes()}, now)
		}
		return
	}
	target := s.table.peer(f.from)
	if target == nil {
		return
	}
	target.detour.answered(came.peer, now)
	if target.conn != nil && target.broken(now) {
		s.reroute(target.conn, now)
	}
	s.retryParked(now)
}
