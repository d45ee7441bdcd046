package transport

// route picks the link for a frame, or returns nil if there is none. came is
// the peer that passed the frame on, or nil if it is this proxy's own.
//
// The longest way is through a neighbour at home, a relay abroad and a neighbour
// of that relay. A frame crosses between regions only into its target's, and
// goes to a neighbour only if it did not come from one, so it cannot loop.
func (t *peerTable) route(target, came *peer) *conn {
	if target.conn != nil && !target.conn.retired {
		// Even if it is overdue: going around a slow target would not make it faster.
		return target.conn
	}
	if target.region != t.home {
		if via := t.wayInto(&t.regions[target.region]); via != nil {
			return via.conn
		}
	}
	if came == nil || came.region != t.home {
		// A neighbour has other relays, and going through it needs no handshake.
		if via := t.firstHealthy(t.regions[t.home].members); via != nil {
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
