package controller

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// rebalance moves one replica within each region: by size if a proxy is full, and otherwise by number.
//
// The moves come to an end. One by size lessens the bytes beyond roomyPercent, and no other move by choice adds to those.
func (p voterPlanner) rebalance() {
	for region, proxies := range p.layout.proxies {
		if !slices.ContainsFunc(proxies, func(id object.ProxyID) bool { return p.relieve(id, proxies) }) {
			p.evenOut(atlas.RegionID(region))
		}
	}
}

// relieve moves the largest replica of a full proxy that some neighbour can take, to the one with the most room.
func (p voterPlanner) relieve(from object.ProxyID, neighbours []object.ProxyID) (moved bool) {
	if p.room.spare(from) >= 0 {
		return false
	}
	toBeat := p.news.proxy(from).share / 100 // a smaller one is not worth its move
	neighbours = slices.DeleteFunc(slices.Clone(neighbours), func(id object.ProxyID) bool { return !p.room.fits(id, toBeat) })
	slices.SortStableFunc(neighbours, func(a, b object.ProxyID) int { return cmp.Compare(p.room.spare(b), p.room.spare(a)) })
	var largest *atlas.Shelf
	var to object.ProxyID
	for i := 0; len(neighbours) > 0 && i < len(p.next.Shelves); i++ {
		s := &p.next.Shelves[i]
		if !slices.Contains(s.Voters, from) {
			continue
		}
		size := p.room.sizes[s.ID]
		at := slices.IndexFunc(neighbours, func(id object.ProxyID) bool { return p.room.fits(id, size) && p.movable(s, from, id) })
		if at >= 0 && size > toBeat {
			largest, to, toBeat = s, neighbours[at], size
		}
	}
	if largest != nil {
		p.swap(largest, from, to)
	}
	return largest != nil
}

// evenOut leaves each shelf's first voter abroad, whom the layout would only put back.
func (p voterPlanner) evenOut(region atlas.RegionID) {
	from, to, uneven := p.layout.uneven(region)
	for i := 0; uneven && i < len(p.next.Shelves); i++ {
		s := &p.next.Shelves[i]
		if p.movable(s, from, to) && slices.Index(s.Voters, from) != p.layout.firstAbroad(s.Region, s.Voters) && p.room.welcomes(to, s) {
			p.swap(s, from, to)
			return
		}
	}
}

// movable reports whether one proxy could take another's place in a shelf, which must be at rest.
func (p voterPlanner) movable(s *atlas.Shelf, from, to object.ProxyID) bool {
	return s.State == atlas.Open && s.Home != from && slices.Contains(s.Voters, from) && !slices.Contains(s.Voters, to) &&
		!p.layout.endangersAtlas(s.Voters, to) && len(s.Former) == 0 && p.news.led(s.ID) && sameSet(p.news.shelf(s.ID).Healthy, s.Voters)
}

func (p voterPlanner) swap(s *atlas.Shelf, from, to object.ProxyID) {
	voters := slices.Clone(s.Voters)
	voters[slices.Index(voters, from)] = to
	p.assign(s, voters)
}
