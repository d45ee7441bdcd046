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

// recoveryPlanner takes a recovery through its steps, which package recovery explains. The shelves that are lost
// when the inputs are fixed have one successor, since what each had can only be judged together. Any later one waits for the next.
type recoveryPlanner struct {
	*plan
	layout *layout
	fence  *lossFence
}

func (p recoveryPlanner) recover() {
	lost := p.lostShelves()
	if len(lost) == 0 {
		return
	}
	successor := p.hiddenSuccessor()
	if successor != nil && mustBeMerged(p.plan, successor) {
		for _, id := range append(successor.Inputs.Lost(), successor.ID) {
			p.next.Shelf(id).AssumedStopped = true // their fence has held, and the successor has never served
		}
		p.next.Losses().Declare(successor)
		p.rearranged = true
		p.recover()
		return
	}
	if successor != nil && successor.Inputs != nil && p.outdated(successor) {
		shelfPlanner{p.plan}.end(successor)
		successor = nil
	}
	if successor == nil {
		successor = p.next.Shelf(p.createSuccessor(lost))
	}
	for _, id := range lost {
		if s := p.next.Shelf(id); successor != nil {
			set(p.plan, &s.Successor, successor.ID)
		} else {
			set(p.plan, &s.Successor, 0)
		}
	}
	switch {
	case successor == nil:
	case successor.Inputs == nil:
		p.awaitFence(successor, lost)
	case p.awaitPlan(successor) && !p.next.Losses().AwaitsApproval(successor):
		p.publish(successor)
		p.recover() // the shelves that were lost after the inputs were fixed
	}
}

// lostShelves lists those that are being recovered, and brings their records up to date.
func (p recoveryPlanner) lostShelves() (lost []object.ShelfID) {
	for i := range p.next.Shelves {
		s := &p.next.Shelves[i]
		if !s.Ended() && p.news.led(s.ID) && p.news.shelf(s.ID).FenceBlocked {
			p.next.Losses().Declare(s)
			p.rearranged = true
		}
		p.dropOldKeys(s)
		if !s.Recovering() {
			continue
		}
		lost = append(lost, s.ID)
		set(p.plan, &s.LossUnheard, s.LossUnheard && !mostKnowLoss(p.plan, s.ID))
		if p.next.Losses().NoteReturns(s) {
			p.rearranged = true
		}
	}
	return lost
}

func (p recoveryPlanner) hiddenSuccessor() *atlas.Shelf {
	for i := range p.next.Shelves {
		if s := &p.next.Shelves[i]; p.next.Losses().Hidden(s) {
			return s
		}
	}
	return nil
}

// outdated reports whether a better log has turned up than a successor's inputs have, or these can no longer be read.
// A whole plan needs its inputs no more, and stays while it may be the only copy of one.
func (p recoveryPlanner) outdated(successor *atlas.Shelf) bool {
	if len(irreplaceable(p.plan, successor)) > 0 {
		return false
	}
	givenUp := func(source atlas.Source) bool {
		return source.Survivor != 0 && !p.next.Losses().Awaits(p.next.Shelf(source.Shelf), source.Survivor)
	}
	unreadable := p.news.shelf(successor.ID).Spoiled || slices.ContainsFunc(successor.Inputs.Sources, givenUp)
	return len(betterLogs(p.plan, successor, successor.Inputs.Sources)) > 0 || successor.Recovery == nil && unreadable
}

// createSuccessor adds a shelf at the first lost one's home, or as near as can be. It returns 0 if too
// few proxies are up. It takes proxies that have room, or any if those are too few: a recovery must not wait.
func (p recoveryPlanner) createSuccessor(lost []object.ShelfID) object.ShelfID {
	layout := cmp.Or(p.layout.among(func(id object.ProxyID) bool { return p.room.mayRecover(id, lost) }), p.layout)
	first := p.next.Shelf(lost[0])
	home := p.next.Proxy(first.Home)
	for _, region := range layout.byDistance(first.Region, nil) {
		if !slices.Contains(layout.proxies[home.Region], home.ID) && len(layout.proxies[region]) > 0 {
			home = p.next.Proxy(slices.MinFunc(layout.proxies[region], layout.byCost))
		}
	}
	return shelfPlanner{p.plan}.create(layout, home)
}

// awaitFence fixes the inputs once the lost shelves have stopped, and every survivor has told what it has.
func (p recoveryPlanner) awaitFence(successor *atlas.Shelf, lost []object.ShelfID) {
	sources, missing := surveyLoss(p.plan, lost)
	if p.fence.holds(p.plan, missing) && missing.OrNil() == nil {
		successor.Inputs = atlas.NewInputs(p.next, sources, min(p.reached, p.past))
		p.rearranged = true
	}
	if p.now-p.news.shelf(successor.ID).since > atlas.WaitingOnAfter || successor.Inputs != nil {
		p.showWait(successor, missing.OrNil())
	}
}

// awaitPlan reports whether the plan is whole, and every survivor that has turned up since the inputs has told what it has.
// A plan that can neither be replaced nor use a better log is held, since its publication would erase that log.
func (p recoveryPlanner) awaitPlan(successor *atlas.Shelf) bool {
	news := p.news.shelf(successor.ID)
	if successor.Recovery == nil && news.Recovery == nil {
		p.showWait(successor, news.WaitingOn)
		return false
	}
	set(p.plan, &successor.Recovery, cmp.Or(successor.Recovery, news.Recovery))
	_, missing := surveyLoss(p.plan, successor.Inputs.Lost())
	late := slices.DeleteFunc(missing.Proxies, func(id object.ProxyID) bool { return slices.Contains(successor.Inputs.Surveyed, id) })
	wait := &atlas.WaitingOn{Proxies: late, BetterLogs: betterLogs(p.plan, successor, successor.Recovery.Sources)}
	if len(wait.BetterLogs) > 0 {
		wait.Proxies = unmatched(p.plan, successor.Recovery.Sources)
	}
	if successor.Stranded {
		wait.Shelves = []object.ShelfID{successor.ID}
	}
	p.showWait(successor, wait.OrNil())
	return successor.WaitingOn == nil && p.news.led(successor.ID)
}

func (p recoveryPlanner) showWait(successor *atlas.Shelf, waitingOn *atlas.WaitingOn) {
	if !successor.WaitingOn.Equal(waitingOn) {
		successor.WaitingOn = waitingOn
		p.rearranged = true
	}
}

// publish opens the successor, and ends the recovery.
func (p recoveryPlanner) publish(successor *atlas.Shelf) {
	set(p.plan, &successor.State, atlas.Open)
	for _, id := range successor.Inputs.Lost() {
		s := p.next.Shelf(id)
		s.Voters, s.Former, s.Constant = nil, nil, nil
		s.Stranded = false
	}
	successor.Inputs = nil
}

// dropOldKeys drops the keys from a report that was published over reportKeysTime ago.
func (p recoveryPlanner) dropOldKeys(s *atlas.Shelf) {
	if s.Recovery == nil || s.Inputs != nil || len(s.Recovery.Revived.Keys)+len(s.Recovery.Absent.Keys)+len(s.Recovery.Lost.Keys) == 0 {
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

// doubtSuccessor is for an atlas that is being recovered. A version that is lost may have published a successor, and one of
// its voters that has stopped may have served it then. It may as well have only half its plan. So it is recovered in its turn.
func doubtSuccessor(next *atlas.Atlas, s *atlas.Shelf, stopped []object.ProxyID) {
	if slices.ContainsFunc(next.Members(s.ID), func(id object.ProxyID) bool { return slices.Contains(stopped, id) }) {
		next.Losses().Declare(s)
		s.AssumedStopped = true // the operator has said so of all that did not answer
	}
}
