package adaptive

import (
	"time"

	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A loan to another region takes a round trip, so an object can serve only a few of them a
// second. One that is wanted more often than that is needed with objects elsewhere, which are
// probably contested too. They can only be served on one shelf, and finding it by comparing
// sides would take a round trip for each step. So each holder, by its own evidence alone, sends
// such an object to the centre, and tells those who want it to go there.

// presumedRate keeps a contested object from being lent again before the centre has seen its demand.
const presumedRate = 2 * access.Busy

// contested reports whether an object of this shelf, or one that it has lent, should go to the
// centre. It should not if its users are so far from there that it would migrate again.
func (p *policy) contested(key object.Key) bool {
	centre := p.Env.View.Shelf(p.Router.Centre())
	if centre == nil || centre.Region == p.Stats.Region() || !p.Stats.Contested(key, p.Env.Now) || !p.canSurrender(centre.ID) {
		return false
	}
	_, wouldLeave := demandFor([]*access.Use{p.Stats.Of(key)}, p.Env.View, p.Env.Now).betterThan(centre.Region)
	return !wouldLeave
}

// canSurrender reports whether the centre has lately answered. A parcel cannot be taken back, so
// an object that was sent into a partial cut would be out of everybody's reach until that ended.
func (p *policy) canSurrender(centre object.ShelfID) bool {
	return p.Leader.Handoff.CanGive(centre) && p.Router.Outages.InTouch(centre)
}

// probeCentre keeps finding out whether the centre is within reach, so that a contested object need not wait for that.
func (p *policy) probeCentre() {
	if centre := p.Router.Centre(); centre != 0 && centre != p.ID {
		p.Router.Outages.InTouch(centre)
	}
}

// surrender gives an object to the centre for good.
func (p *policy) surrender(key object.Key, centre object.ShelfID) {
	o := p.Object(key)
	p.Stats.Presume(key, presumedRate, p.Env.Now)
	l := &loan{hint: p.Hint(o), due: p.Env.Now + p.Env.View.ShelfRoundTrip(p.ID, centre) + loanSlack}
	l.endAt(object.Place{Shelf: centre, Moves: o.Moves + 1})
	p.loans[key] = l
	p.Counts.Migrations++
	p.Leader.Handoff.Give(centre, p.forGood(key, centre))
}

// recall asks the borrower of an object to surrender it, and lets those who wait for it here go on.
func (p *policy) recall(key object.Key, borrowed object.Place) {
	centre, l := p.Router.Centre(), p.loans[key]
	p.Stats.Presume(key, presumedRate, p.Env.Now)
	usage, _ := p.Stats.Export(key, p.Env.Now)
	p.Node.Route(&wire.Want{Route: wire.Route{Key: key, Place: borrowed, Consulted: true}, Taker: centre, Recall: &usage})
	l.hint.Rate = usage.Rate
	l.endAt(object.Place{Shelf: centre, Moves: borrowed.Moves + 1})
	waited := l.waiting
	l.waiting = nil
	p.resume(waited)
}

// onRecall takes a recall for an object that is here. The centre is the one that its home has sent the others to.
func (p *policy) onRecall(want *wire.Want) {
	key := want.Route.Key
	p.Stats.Import(*want.Recall, true, p.Env.Now)
	switch centre := want.Taker; {
	case centre == p.ID && p.Object(key).Home != 0:
		p.stay(key)
	case centre != p.ID && p.canSurrender(centre):
		p.surrender(key, centre)
	}
}

// redirect answers a want for an object that is on its way to the centre.
func (p *policy) redirect(want *wire.Want, l *loan) {
	if want.Taker != l.borrower {
		p.Router.SendToShelf(&wire.WantAck{Taker: want.Taker, Key: want.Route.Key, Declined: l.hint})
	}
}

const (
	// strainedLag is the wait of a proxy's inputs from which it has nothing to spare.
	strainedLag = 4 * time.Millisecond
	// fullAfter is how long the centre bears that. The rush in which objects first meet there is
	// shorter, and they are better off together than spread over several shelves.
	fullAfter = 2 * time.Second
)

// strain decides when a shelf says that it is full.
//
// Invariant: excess grows with the time in which the proxy lags, shrinks with all other time, and
// stays between 0 and twice fullAfter.
type strain struct {
	excess     time.Duration
	at, saidAt time.Duration // of the last tick, and the last announcement; 0 for never
}

func (s *strain) tick(lag, now time.Duration) {
	var elapsed time.Duration
	if s.at != 0 {
		elapsed = min(now-s.at, fullAfter/10) // a pause is no strain
	}
	s.at = now
	if lag >= strainedLag {
		s.excess = min(s.excess+elapsed, 2*fullAfter)
	} else {
		s.excess = max(s.excess-elapsed, 0)
	}
}

// due reports whether the shelf is full, and has not lately said so.
func (s *strain) due(now time.Duration) bool {
	return s.excess >= fullAfter && (s.saidAt == 0 || now-s.saidAt >= locate.FullEvery)
}

// sayIfFull makes the next shelf in rank the centre, while this one has too much to do. Objects
// come to the centre for good, so they would otherwise pile up until it serves none of them.
func (p *policy) sayIfFull() {
	p.strain.tick(p.Node.Lag(), p.Env.Now)
	if p.strain.due(p.Env.Now) && (p.Router.Centre() == p.ID || p.Router.Full(p.ID)) {
		p.strain.saidAt = p.Env.Now
		p.Node.Broadcast(&wire.CentreFull{Shelf: p.ID})
	}
}
