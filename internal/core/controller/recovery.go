package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// reportKeysTime is how long the atlas keeps the keys in a recovery report. They
// travel with every version, so afterwards only their counts stay.
const reportKeysTime = time.Hour

// recoveryPlanner names the shelf that recovers the lost ones, and publishes its report.
type recoveryPlanner struct {
	*plan
	layout *layout
}

// recover gives all the shelves that are being recovered one successor, since what each
// had can only be judged together, and ends their recovery together.
func (p recoveryPlanner) recover() {
	var lost []object.ShelfID
	for i := range p.next.Shelves {
		s := &p.next.Shelves[i]
		if !s.Ended() && p.news.led(s.ID) && p.news.shelf(s.ID).FenceBlocked {
			p.next.DeclareLost(s)
			p.rearranged = true
		}
		p.dropOldKeys(s)
		if s.Recovering() {
			lost = append(lost, s.ID)
			set(p.plan, &s.LossUnheard, s.LossUnheard && !p.mostKnowLoss(s.ID))
			if p.next.NoteReturns(s) {
				p.rearranged = true
			}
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
		successor = p.createSuccessor(lost)
	}
	for _, id := range lost {
		set(p.plan, &p.next.Shelf(id).Successor, successor)
	}
	if successor != 0 {
		p.conclude(p.next.Shelf(successor), lost)
	}
}

// mostKnowLoss reports whether most proxies have saved that a shelf is lost, so that they give it no more permits.
func (p recoveryPlanner) mostKnowLoss(id object.ShelfID) bool {
	news := p.news.shelf(id)
	if view := p.news.env.View; view.IsLost(id) {
		news.lostIn = cmp.Or(news.lostIn, view.Version)
	}
	return news.lostIn != 0 && p.next.MostProxies(func(proxy *atlas.Proxy) bool { return p.news.proxy(proxy.ID).saved >= news.lostIn })
}

// createSuccessor adds a shelf at the first lost one's home, or as near as can be. It returns 0 if too
// few proxies are up. It takes proxies that have room, or any if those are too few: a recovery must not wait.
func (p recoveryPlanner) createSuccessor(lost []object.ShelfID) object.ShelfID {
	layout := cmp.Or(p.layout.among(func(id object.ProxyID) bool { return p.room.mayRecover(id, lost) }), p.layout)
	first := p.next.Shelf(lost[0])
	home := p.next.Proxy(first.Home)
	for _, region := range layout.byDistance(first.Region, nil) {
		if !slices.Contains(layout.proxies[home.Region], home.ID) && len(layout.proxies[region]) > 0 {
			home = p.next.Proxy(slices.MinFunc(layout.proxies[region], layout.byLoad))
		}
	}
	id := shelfPlanner{p.plan}.create(layout, home)
	if home.Shelf == 0 {
		home.Shelf = id
	}
	return id
}

// conclude ends the recoveries once the successor's report covers all the lost shelves.
func (p recoveryPlanner) conclude(successor *atlas.Shelf, lost []object.ShelfID) {
	news := p.news.shelf(successor.ID)
	if !successor.WaitingOn.Equal(news.WaitingOn) {
		successor.WaitingOn = news.WaitingOn
		p.rearranged = true
	}
	if slices.ContainsFunc(lost, func(id object.ShelfID) bool { return !news.Recovery.Covers(id) }) {
		return
	}
	successor.Recovery = news.Recovery
	p.rearranged = true
	for _, id := range lost {
		s := p.next.Shelf(id)
		s.Voters, s.Former, s.Constant = nil, nil, nil
		s.Stranded = false
	}
}

// dropOldKeys drops the keys from a report that is older than reportKeysTime.
func (p recoveryPlanner) dropOldKeys(s *atlas.Shelf) {
	if s.Recovery == nil || len(s.Recovery.Revived.Keys)+len(s.Recovery.Absent.Keys)+len(s.Recovery.Lost.Keys) == 0 {
		return
	}
	news := p.news.shelf(s.ID)
	if news.recoveredAt == 0 {
		news.recoveredAt = p.now
	} else if p.now-news.recoveredAt > reportKeysTime {
		short := *s.Recovery
		short.Revived.Keys, short.Absent.Keys, short.Lost.Keys = nil, nil, nil
		s.Recovery = &short
		p.rearranged = true
	}
}
