package adaptive

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// loanSlack is what a loan may take beyond the round trip to its borrower. The borrower may
// need another round trip for some other object.
const loanSlack = 350 * time.Millisecond

// loans lists the objects that this shelf has lent abroad, and expects back. A message that
// went after one would pass it on its way home, and so arrive later than by waiting here.
//
// Invariant: a message waits only until its loan is due. The list may be lost or wrong, and
// then messages chase their objects.
type loans map[object.Key]*loan

type loan struct {
	borrower object.ShelfID
	// age is that of the operation that the object was lent for.
	age wire.Age
	// hint describes the object as it was here.
	hint wire.ObjectHint
	due  time.Duration
	// final is set if the object is on its way to the centre, and will not be back.
	final   bool
	waiting []wire.KeyRouted
}

// endAt records that the object is on its way to a place from which it will not be back.
func (l *loan) endAt(place object.Place) {
	l.final = true
	l.borrower = place.Shelf
	l.hint.Place = place
	l.hint.RemoteRate = 0
}

// end forgets a loan, if there is one, and returns the messages that waited for it.
func (ls loans) end(key object.Key) []wire.KeyRouted {
	l := ls[key]
	if l == nil {
		return nil
	}
	delete(ls, key)
	return l.waiting
}

// SendOn keeps a message here if its object will soon be back, and otherwise sends it after it.
func (p *policy) SendOn(m wire.KeyRouted, hint object.Place) {
	if want, ok := m.(*wire.Want); ok && want.Withdrawn && want.Taker == p.ID && want.Route.Hops > 0 {
		return // its want has been met, so it could only cancel a later one
	}
	l := p.loans[m.Routing().Key]
	if l == nil {
		p.Chase(m, hint)
		return
	}
	switch m := m.(type) {
	case *wire.OpRequest:
		p.Readmit(m)
	case *wire.Want:
		p.wantLent(m, l, hint)
	default:
		if read, ok := m.(*wire.Read); l.final || ok && read.AlongTree { // the latter is there to show the way
			p.Chase(m, hint)
		} else {
			l.waiting = append(l.waiting, m)
		}
	}
}

// sendAhead sends a want on behalf of a taker that its request has yet to reach. If the object is lent to that very shelf
// for another operation, it will have left again by then, so the want waits here for its return.
func (p *policy) sendAhead(want *wire.Want) {
	if l := p.loans[want.Route.Key]; l != nil && !l.final && l.borrower == want.Taker && l.age != want.Age {
		l.waiting = append(l.waiting, want)
		return
	}
	p.Node.Route(want)
}

// wantLent takes a want for an object that this shelf has lent.
func (p *policy) wantLent(want *wire.Want, l *loan, borrowed object.Place) {
	switch {
	case want.Withdrawn:
		l.waiting = slices.DeleteFunc(l.waiting, func(held wire.KeyRouted) bool { return cancels(want, held) })
	case l.final && want.TakerLoad.Seen && !want.Route.Retry:
		p.redirect(want, l)
	case l.final || want.Recall != nil:
		p.Chase(want, borrowed)
	case want.Route.Place.Shelf == p.ID && want.Route.Place.Moves > borrowed.Moves: // it has overtaken the object on its way home
		l.waiting = append(l.waiting, want)
	case want.Taker == l.borrower && want.Route.Place.Moves <= borrowed.Moves && !want.Route.Retry:
		p.count(want) // the object is on its way there
	case want.Age == l.age: // nothing will send it home while its operation is elsewhere
		p.Chase(want, borrowed)
	default:
		p.count(want)
		l.waiting = append(l.waiting, want)
		if p.contested(want.Route.Key) {
			p.recall(want.Route.Key, borrowed)
		}
	}
}

// expectLoans has a request count the objects that will soon be back as being here, and enters it in
// their demand. It reports whether one of them is on its way to the centre instead.
func (p *policy) expectLoans(r *wire.OpRequest) (surrendered bool) {
	for i, key := range r.Op.Keys {
		l, counted := p.loans[key], r.ObjectHints[i].Counted
		if l == nil || p.Holds(key) || l.age == r.Age() && !l.final {
			continue
		}
		if !counted && !l.final {
			p.Stats.Call(key, p.Env.RegionOf(r.ReplyTo.Proxy), r.Op.UserCaller(), p.Env.Now)
			counted = true
		}
		r.ObjectHints[i] = l.hint
		r.ObjectHints[i].Counted = counted
		surrendered = surrendered || l.final
	}
	return surrendered
}

// expireLoans ends the loans that are overdue, and those whose objects have found a new home. Arrows turn only for those.
func (p *policy) expireLoans() {
	for _, key := range slices.Sorted(maps.Keys(p.loans)) {
		if l := p.loans[key]; p.Env.Now >= l.due || p.Router.Arrows.Place(key).Moves > l.hint.Place.Moves {
			if p.Lacks(key) {
				p.Stats.Forget(key)
			}
			p.resume(p.loans.end(key))
		}
	}
}

// resume lets messages go on that have waited for a loan.
func (p *policy) resume(waited []wire.KeyRouted) {
	for _, m := range waited {
		p.Node.Park(m)
	}
	if len(waited) > 0 {
		p.Node.RetryParked()
	}
}
