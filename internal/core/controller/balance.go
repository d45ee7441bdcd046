package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// rebalance moves one replica within each region, from a costly proxy to a cheap one.
//
// The moves come to an end, since each leaves both proxies clearly cheaper than the giver was.
func (p voterPlanner) rebalance() {
	for _, proxies := range p.layout.proxies {
		cheapestFirst := slices.SortedStableFunc(slices.Values(proxies), p.layout.byCost)
		for _, from := range slices.SortedStableFunc(slices.Values(proxies), func(a, b object.ProxyID) int { return p.layout.byCost(b, a) }) {
			if s, to := p.bestMove(from, cheapestFirst); s != nil {
				p.assign(s, swapped(s.Voters, from, to))
				break
			}
		}
	}
}

// bestMove finds the replica of a proxy, and the neighbour for it, that leave the costlier of the two cheapest. The shelf is nil if none is worth its move.
func (p voterPlanner) bestMove(from object.ProxyID, neighbours []object.ProxyID) (best *atlas.Shelf, taker object.ProxyID) {
	l := p.layout
	toBeat := p.room.cost(from, l.load[from], 0)
	pressed := !p.room.bears(from, 0, planned) // to keep writes coming is worth more than an easier recovery
	worthwhile := func(to object.ProxyID, size int) bool {
		known := p.room.limited(to) || !p.room.limited(from) // one that has told no share only seems to be empty
		return known && p.room.cost(to, l.load[to]+2, size) < p.room.cost(from, l.load[from], 0)
	}
	for i := 0; i < len(p.next.Shelves) && worthwhile(neighbours[0], 0); i++ {
		s := &p.next.Shelves[i]
		if !p.movable(s, from) {
			continue
		}
		size := p.room.sizes[s.ID]
		for _, to := range neighbours {
			after := max(p.room.cost(from, l.load[from]-1, -size), p.room.cost(to, l.load[to]+1, size))
			takes := !slices.Contains(s.Voters, to) && !p.room.lacks(to, s, planned) && (pressed || !l.endangersAtlas(s.Voters, to))
			if after < toBeat && worthwhile(to, size) && takes {
				best, taker, toBeat = s, to, after
			}
		}
	}
	return best, taker
}

// movable reports whether a proxy could give up its place in a shelf, which must be at rest.
// The first voter abroad stays while it has room to spare, since the layout would only put it back.
func (p voterPlanner) movable(s *atlas.Shelf, from object.ProxyID) bool {
	at := slices.Index(s.Voters, from)
	return at >= 0 && s.State == atlas.Open && s.Home != from && (at != p.layout.firstAbroad(s.Region, s.Voters) || !p.room.welcomes(from, s)) &&
		len(s.Former) == 0 && p.news.led(s.ID) && sameSet(p.news.shelf(s.ID).Healthy, s.Voters)
}

func swapped(voters []object.ProxyID, from, to object.ProxyID) []object.ProxyID {
	voters = slices.Clone(voters)
	voters[slices.Index(voters, from)] = to
	return voters
}
