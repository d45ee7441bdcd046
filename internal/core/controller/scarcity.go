package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// makeDo is for a shelf that has lost voters, and has found no room for a whole new set. It replaces one at a time,
// with the room that a repair may take. No other shelf gives up a voter for it.
//
// If that fails and the next death would strand it, it gives up the places of the dead, which copies nothing: three voters
// of three bear a death, and three of five do not. Only if those are in too few regions does it take the room of a rescue.
// A lost region allows no last resort: all its shelves would take that at once, and its neighbours would refuse writes.
// A shelf gets its places back as a planned step, and so takes no room that another has needed.
func (p voterPlanner) makeDo(s *atlas.Shelf) {
	alive := slices.DeleteFunc(slices.Clone(s.Voters), p.layout.lost)
	if len(alive) == len(s.Voters) || p.replaceOne(s, repair) || len(alive) > len(s.Voters)/2+1 {
		return
	}
	if p.canDoAlone(s, alive) {
		p.assign(s, alive)
	} else if !p.replaceOne(s, rescue) && !slices.ContainsFunc(s.Voters, p.layout.inLostRegion) {
		p.replaceOne(s, lastResort)
	}
}

// inLostRegion reports whether no proxy of another's region is heard.
func (l *layout) inLostRegion(id object.ProxyID) bool {
	return !slices.ContainsFunc(l.proxies[l.atlas.Proxy(id).Region], func(up object.ProxyID) bool { return !l.silent(up) })
}

// replaceOne gives a lost voter's place to the cheapest proxy that has room, and reports whether there was one.
func (p voterPlanner) replaceOne(s *atlas.Shelf, why need) bool {
	candidates := leftOut(slices.Concat(p.layout.proxies...), s.Voters)
	slices.SortStableFunc(candidates, p.layout.byCost)
	for _, to := range candidates {
		at := slices.IndexFunc(s.Voters, func(from object.ProxyID) bool {
			return p.layout.lost(from) && p.layout.spread(to, swapped(s.Voters, from, to))
		})
		if at >= 0 && !p.room.unheard(s, to) && !p.room.lacks(to, s, why) {
			p.assign(s, swapped(s.Voters, s.Voters[at], to))
			return true
		}
	}
	return false
}

// canDoAlone reports whether some of a shelf's voters, all healthy, would make a whole set.
func (p voterPlanner) canDoAlone(s *atlas.Shelf, voters []object.ProxyID) bool {
	return len(voters)%2 == 1 && s.State == atlas.Open && !slices.ContainsFunc(voters, func(id object.ProxyID) bool {
		sound := p.next.Proxy(id).State == atlas.Up && !p.layout.silent(id) && slices.Contains(p.news.shelf(s.ID).Healthy, id)
		return !sound || !p.layout.spread(id, voters)
	})
}

// spread reports whether the region of one voter has fewer than half of them.
func (l *layout) spread(id object.ProxyID, voters []object.ProxyID) bool {
	return len(l.in(l.atlas.Proxy(id).Region, voters)) <= (len(voters)-1)/2
}
