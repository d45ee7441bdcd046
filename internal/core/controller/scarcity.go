package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// makeDo is for a shelf that has lost voters, and has found no room for a whole new set. It replaces one at a time.
//
// If it has a voter to spare, it takes only the room that a repair may. If it has none, it does the first of these that works:
//  1. It goes on with fewer places, which copies nothing: three voters of three bear a death, and three of five do not.
//  2. Other shelves do so, until some proxy has room for a repair. No checkout is refused for that.
//  3. It takes the room that a rescue may.
//
// A shelf gets its places back as a planned step. So it takes no room that another has needed.
func (p voterPlanner) makeDo(s *atlas.Shelf) {
	alive := slices.DeleteFunc(slices.Clone(s.Voters), p.layout.lost)
	if len(alive) == len(s.Voters) || p.replaceOne(s, repair, nil) || len(alive) > len(s.Voters)/2+1 {
		return
	}
	if fewer := p.withFewerPlaces(s, 0); fewer != nil {
		p.assign(s, fewer)
	} else if !p.replaceOne(s, repair, p.vacate) {
		p.replaceOne(s, rescue, nil)
	}
}

// replaceOne gives a lost voter's place to the cheapest proxy that has room, or for which makeRoom succeeds, and reports whether there was one.
func (p voterPlanner) replaceOne(s *atlas.Shelf, why need, makeRoom func(object.ProxyID, *atlas.Shelf) bool) bool {
	candidates := leftOut(slices.Concat(p.layout.proxies...), s.Voters)
	slices.SortStableFunc(candidates, p.layout.byCost)
	for _, to := range candidates {
		at := slices.IndexFunc(s.Voters, func(from object.ProxyID) bool {
			return p.layout.lost(from) && len(p.layout.in(p.next.Proxy(to).Region, swapped(s.Voters, from, to))) <= (len(s.Voters)-1)/2
		})
		if at >= 0 && !p.room.unheard(s, to) && (!p.room.lacks(to, s, why) || makeRoom != nil && makeRoom(to, s)) {
			p.assign(s, swapped(s.Voters, s.Voters[at], to))
			return true
		}
	}
	return false
}

// vacate has other shelves do without a proxy, if that gives it room to repair one, and reports whether it does.
func (p voterPlanner) vacate(id object.ProxyID, needy *atlas.Shelf) bool {
	var donors []*atlas.Shelf
	more := p.room.added(id, needy)
	for i := 0; !p.room.bears(id, more, repair); i++ {
		if i == len(p.next.Shelves) {
			return false
		}
		if s := &p.next.Shelves[i]; s.Home != id && slices.Contains(s.Voters, id) && p.room.weighs(s) && p.withFewerPlaces(s, id) != nil {
			donors = append(donors, s)
			more -= p.room.sizes[s.ID]
		}
	}
	for _, s := range donors {
		p.assign(s, p.withFewerPlaces(s, id))
	}
	return true
}

// withFewerPlaces is a shelf's voters less two, all healthy and without some proxy, or nil if those would be in too few regions.
func (p voterPlanner) withFewerPlaces(s *atlas.Shelf, without object.ProxyID) (voters []object.ProxyID) {
	size, news := len(s.Voters)-2, p.news.shelf(s.ID)
	if size < atlas.MinRegions || s.State != atlas.Open || !p.news.led(s.ID) {
		return nil
	}
	for _, id := range s.Voters {
		proxy := p.next.Proxy(id)
		sound := proxy.State == atlas.Up && !p.layout.silent(id) && slices.Contains(news.Healthy, id)
		if sound && id != without && len(p.layout.in(proxy.Region, voters)) < (size-1)/2 {
			voters = append(voters, id)
		}
	}
	if len(voters) < size {
		return nil
	}
	return voters[:size]
}
