package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// reportKeysTime is how long the atlas keeps the keys in a recovery's findings. They
// travel with every version, so afterwards only their counts stay.
const reportKeysTime = time.Hour

// recover gives all the shelves that are being recovered one heir, since what each
// had can only be judged together, and ends their recovery together.
func (p *plan) recover(layout *layout) {
	var lost []object.ShelfID
	for i := range p.next.Shelves {
		s := &p.next.Shelves[i]
		if !s.Ended() && p.led(s.ID) && p.shelf(s.ID).FenceBlocked {
			p.next.DeclareLost(s)
			p.changed = true
		}
		p.abridge(s)
		if s.Recovering() {
			lost = append(lost, s.ID)
		}
	}
	if len(lost) == 0 {
		return
	}
	var successor object.ShelfID
	for _, id := range lost {
		if named := p.next.Shelf(p.next.Shelf(id).Successor); named != nil && !named.Ended() {
			successor = named.ID
		}
	}
	if successor == 0 {
		successor = p.createSuccessor(p.next.Shelf(lost[0]), layout)
	}
	for _, id := range lost {
		set(p, &p.next.Shelf(id).Successor, successor)
	}
	if successor != 0 {
		p.conclude(p.next.Shelf(successor), lost)
	}
}

// createSuccessor adds a shelf at the lost one's home, or as near as can be. It returns
// 0 if too few proxies are up.
func (p *plan) createSuccessor(lost *atlas.Shelf, layout *layout) object.ShelfID {
	home := p.next.Proxy(lost.Home)
	for _, region := range layout.byDistance(lost.Region, nil) {
		if home.State != atlas.Up && len(layout.proxies[region]) > 0 {
			home = p.next.Proxy(slices.MinFunc(layout.proxies[region], layout.byLoad))
		}
	}
	s := atlas.Shelf{ID: object.ShelfID(len(p.next.Shelves) + 1), Region: home.Region, Home: home.ID, Planned: p.next.Version}
	if s.Voters = layout.voters(&s); s.Voters == nil {
		return 0
	}
	s.Constant = s.Voters
	p.next.Shelves = append(p.next.Shelves, s)
	if home.Shelf == 0 {
		home.Shelf = s.ID
	}
	return s.ID
}

// conclude ends the recoveries once the heir's findings cover all the lost shelves.
func (p *plan) conclude(successor *atlas.Shelf, lost []object.ShelfID) {
	news := p.shelf(successor.ID)
	if !successor.WaitingOn.Equal(news.WaitingOn) {
		successor.WaitingOn, p.changed = news.WaitingOn, true
	}
	if slices.ContainsFunc(lost, func(id object.ShelfID) bool { return !news.Recovery.Covers(id) }) {
		return
	}
	successor.Recovery, p.changed = news.Recovery, true
	for _, id := range lost {
		s := p.next.Shelf(id)
		s.Voters, s.Former, s.Constant = nil, nil, nil
		s.Stranded = false
	}
}

// abridge drops the keys from findings that have had their time.
func (p *plan) abridge(s *atlas.Shelf) {
	if s.Recovery == nil || len(s.Recovery.Revived.Keys)+len(s.Recovery.Absent.Keys)+len(s.Recovery.Lost.Keys) == 0 {
		return
	}
	if p.reportedAt[s.ID] == 0 {
		p.reportedAt[s.ID] = p.env.Now
	} else if p.env.Now-p.reportedAt[s.ID] > reportKeysTime {
		short := *s.Recovery
		short.Revived.Keys, short.Absent.Keys, short.Lost.Keys = nil, nil, nil
		s.Recovery, p.changed = &short, true
	}
}
