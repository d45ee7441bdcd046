package locate

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// relayGap is the least time between two of a hub's messages on one hop. Two of those and a round trip fit into a warned request's time.
	relayGap = 100 * time.Millisecond
	// The hops that a search has left when it comes to a hub.
	toRegion, toHubs = 1, 2
)

// searchRelay is what a hub has yet to pass on over one hop. It merges all seekers' keys, so the messages that a
// proxy gets do not grow with the fleet. What is beyond freshSeekBytes is dropped: its seeker's own search follows anyway.
type searchRelay struct {
	waiting []wire.Sought
	bytes   int
	dueAt   time.Duration
}

// RelaySearches takes searches that have hops left.
func (r *Router) RelaySearches(m *wire.Searches) {
	relay := &r.searchesToHubs
	if m.HopsLeft == toRegion {
		relay = &r.searchesToRegion
	}
	for _, sought := range m.Of {
		if relay.bytes >= freshSeekBytes {
			return
		}
		relay.waiting = append(relay.waiting, sought)
		for _, key := range sought.Keys {
			relay.bytes += len(key)
		}
	}
}

func (r *Router) passOnSearches(relay *searchRelay, to []object.ProxyID, hopsLeft uint8) {
	if len(relay.waiting) == 0 || r.env.Now < relay.dueAt {
		return
	}
	m := &wire.Searches{Of: relay.waiting, HopsLeft: hopsLeft}
	*relay = searchRelay{dueAt: r.env.Now + relayGap}
	for _, id := range to {
		if id != 0 && r.env.View.Proxy(id).State != atlas.Absent {
			r.env.Send(id, m)
		}
	}
}

// seekThroughHub sends the hub the fresh keys that it has not had, while this proxy's own search is far off.
func (r *Router) seekThroughHub() {
	s := &r.seeker
	keys := s.fresh.keys[s.fresh.relayed:]
	if len(keys) == 0 || s.dueAt-r.env.Now <= 2*relayGap {
		return
	}
	s.fresh.relayed += len(keys)
	r.env.Send(r.Tree.Hub(r.env.Region), &wire.Searches{Of: []wire.Sought{{Seeker: r.env.Self, Keys: keys}}, HopsLeft: toHubs})
}

func (r *Router) tickSearches() {
	r.sendSearch()
	r.seekThroughHub()
	r.passOnSearches(&r.searchesToHubs, r.Tree.hubs, toRegion)
	r.passOnSearches(&r.searchesToRegion, r.env.View.ProxiesIn(r.env.Region), 0)
}
