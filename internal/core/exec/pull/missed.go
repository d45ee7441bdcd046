package pull

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A touring object is given on in the round in which it arrives, and a want must not overtake its parcel.
// So a want can stay one stop behind for as long as the shelves on the tour keep it going. But such a tour
// comes round. A want that has had to be repeated therefore leaves a copy at each stop at which it misses the object.

// SendOn chases an object.
func (p *policy) SendOn(m wire.KeyRouted, hint object.Place) {
	if want, wants := m.(*wire.Want); wants && want.Route.Retry && want.Taker != p.ID && hint.Moves > want.Route.Place.Moves {
		key := want.Route.Key
		p.missed[key] = exec.EnqueueWant(p.missed[key], new(*want))
	}
	p.Chase(m, hint)
}

// Arrived queues the wants that have missed an object here, unless its tour has met them since.
func (p *policy) Arrived(key object.Key) {
	missed := p.missed[key]
	delete(p.missed, key)
	if len(p.tours[key].stops) == 0 {
		return // without its stops, nothing shows which have been met
	}
	for _, want := range missed {
		q := p.Queues.Open(key)
		queued := slices.ContainsFunc(q.Wants, func(w *wire.Want) bool { return w.Taker == want.Taker })
		if !queued && !p.met(want) {
			q.Wants = exec.EnqueueWant(q.Wants, want)
		}
	}
}

// forgetMissed drops the wants whose repeats are overdue.
func (p *policy) forgetMissed() {
	for key, missed := range p.missed {
		p.missed[key] = slices.DeleteFunc(missed, func(w *wire.Want) bool { return p.Elapsed(w.Heard, exec.WaiterLife) })
		if len(p.missed[key]) == 0 {
			delete(p.missed, key)
		}
	}
}
