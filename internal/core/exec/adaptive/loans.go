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
	hint    wire.ObjectHint
	due     time.Duration
	waiting []wire.KeyRouted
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

// expire ends the loans that are overdue, and those whose objects have found a new home. Arrows turn only for those.
func (ls loans) expire(now time.Duration, arrow func(object.Key) object.Place) (waited []wire.KeyRouted) {
	for _, key := range slices.Sorted(maps.Keys(ls)) {
		if l := ls[key]; now >= l.due || arrow(key).Moves > l.hint.Place.Moves {
			waited = append(waited, ls.end(key)...)
		}
	}
	return waited
}

// SendOn keeps a message here if its object will soon be back, and otherwise sends it after it.
func (p *policy) SendOn(m wire.KeyRouted, hint object.Place) {
	l := p.loans[m.Routing().Key]
	if l == nil {
		p.Chase(m, hint)
		return
	}
	switch m := m.(type) {
	case *wire.OpRequest:
		p.Readmit(m)
		return
	case *wire.Want:
		if m.Withdrawn {
			l.waiting = slices.DeleteFunc(l.waiting, func(held wire.KeyRouted) bool { return cancels(m, held) })
			return
		}
		if m.Taker == l.borrower && m.Route.Place.Moves <= hint.Moves && !m.Route.Retry {
			return // the object is on its way there
		}
		if m.Age == l.age { // nothing will send it home while its operation is elsewhere
			p.Chase(m, hint)
			return
		}
	case *wire.Read:
		if len(m.Path) > 0 { // it is there to show the way
			p.Chase(m, hint)
			return
		}
	}
	l.waiting = append(l.waiting, m)
}

// expectLoans has a request count the objects that will soon be back as being here.
func (p *policy) expectLoans(r *wire.OpRequest) {
	for i, key := range r.Op.Keys {
		if l := p.loans[key]; l != nil && l.age != r.Age() && p.Lacks(key) {
			counted := r.ObjectHints[i].Counted
			r.ObjectHints[i] = l.hint
			r.ObjectHints[i].Counted = counted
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
