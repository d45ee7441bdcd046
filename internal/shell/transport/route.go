package transport

import "time"

// route picks the link for a frame that has taken no detour, or returns nil if there is none. It reports
// whether that link begins a detour. came is the peer that passed the frame on, or nil if it is this proxy's own.
//
// The usual way is the link to the target if one should stand, and otherwise a relay in its region. While that
// way is out of order a detour is sought (detour.go), and until one is found the frame takes any way that might do.
func (s *sender) route(target, came *peer, now time.Duration) (c *conn, detoured bool) {
	if target.linked() && !target.broken(now) {
		return target.conn, false
	}
	if !target.direct && !target.linked() {
		if via := s.table.wayInto(&s.table.regions[target.region]); via != nil {
			return via.conn, false
		}
	}
	s.seek(target, now)
	if target.detour.open(now) {
		return target.detour.via.conn, true
	}
	return s.table.guess(target, came), false
}

// guess picks a link with no proof that it leads to the target.
//
// The longest such way is through a neighbour at home, a relay abroad and a neighbour
// of that relay. It crosses between regions only into the target's, and
// goes to a neighbour only if it did not come from one, so it cannot loop.
func (t *peerTable) guess(target, came *peer) *conn {
	if target.linked() {
		return target.conn // which keeps the frame, in case a detour is found
	}
	if c := t.onward(target); c != nil {
		return c
	}
	if came == nil || came.region != t.home {
		// A neighbour has other relays, and going through it needs no handshake.
		if via := t.firstHealthy(t.regions[t.home].members); via != nil {
			return via.conn
		}
	}
	return nil
}

// onward picks a healthy link that leads nearer to a target: to itself, or else into its region.
func (t *peerTable) onward(target *peer) *conn {
	if target.healthy() {
		return target.conn
	}
	if target.region != t.home {
		if via := t.wayInto(&t.regions[target.region]); via != nil {
			return via.conn
		}
	}
	return nil
}

// wayInto finds a healthy link into another region. It keeps to one for as long
// as it can, because a change lets messages overtake each other.
func (t *peerTable) wayInto(r *region) *peer {
	switch {
	case r.via != nil && r.via.healthy() && (r.via == r.relay || r.relay == nil || !r.relay.healthy()):
	case r.relay != nil && r.relay.healthy():
		r.via = r.relay
	default:
		if r.via != nil {
			t.wake()
		}
		r.via = t.firstHealthy(r.members)
	}
	return r.via
}

func (t *peerTable) firstHealthy(members []*peer) *peer {
	for i := range members {
		if p := members[(t.rank+i)%len(members)]; p.healthy() {
			return p
		}
	}
	return nil
}
