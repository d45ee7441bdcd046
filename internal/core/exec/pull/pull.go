// Package pull is the placement in which objects always come to the operation: every request
// waits on its origin's shelf, and its wants travel along the tree.
//
// That is simple for objects that one region uses. The rest of the package keeps objects that
// everyone wants moving. It has four words of its own:
//
//   - A tour is a busy object's round of the shelves that want it (tour.go).
//   - A train is touring objects that are needed together, and travel in one parcel (tour.go).
//   - A jam is an object for which a shelf has lately waited in vain (pool.go).
//   - The pool is the operations that starve for jammed objects, which meet at the centre (pool.go).
//
// Hubs also merge the wants for one object (merge.go). The package promises that the oldest
// operation gets each of its objects in a bounded time.
package pull

import (
	"time"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Placement implements exec.Placement.
type Placement struct {
	router *locate.Router
	merger wantMerger
}

// New returns the placement of one proxy.
func New(router *locate.Router) *Placement { return &Placement{router: router} }

// Dispatch sends a request to its origin's shelf, or a read of one object to that.
func (p *Placement) Dispatch(r *wire.OpRequest) bool {
	if r.Op.ReadsOne() {
		r.Route.Key = r.Op.Keys[0]
		return true
	}
	exec.SetHost(r, p.router.ShelfOf(r.ReplyTo.Proxy))
	return true
}

// GathersAtOrigin implements exec.Placement.
func (*Placement) GathersAtOrigin() bool { return true }

// HubQueue implements exec.Placement.
func (p *Placement) HubQueue() locate.HubQueue { return &p.merger }

// UsesCouriers is false: with couriers, touring objects would leave too soon for any read to catch them.
func (*Placement) UsesCouriers() bool { return false }

// Lead implements exec.Placement.
func (*Placement) Lead(s *exec.Shelf) exec.Policy {
	return &policy{
		Shelf: s, tours: map[object.Key]tour{}, halted: map[object.Key]bool{}, jams: map[object.Key]time.Duration{},
		missed: map[object.Key][]*wire.Want{},
	}
}

// policy implements exec.Policy.
type policy struct {
	*exec.Shelf
	// tours has only objects that are here and have a queue.
	tours map[object.Key]tour
	// halted has the objects of the trains that stay in this round, so that each train is judged once.
	halted map[object.Key]bool
	// jams has the objects that were lately waited for in vain, and when an operation last waited or starved for each.
	jams map[object.Key]time.Duration
	// missed has the latest want of each shelf that came for an object after it had left (missed.go).
	missed map[object.Key][]*wire.Want
}

// Ask names the waiter's other missing objects, so that holders can form trains, and says how
// new this shelf's knowledge is, so that they can tell a want that has been met.
func (p *policy) Ask(want wire.Want, q *exec.Queue) *wire.Want {
	for _, key := range q.Waiters[0].Request.Op.Keys {
		if key != want.Route.Key && p.Lacks(key) {
			want.With = append(want.With, key)
		}
	}
	want.Heard, _ = p.Leader.Clock.Wall()
	want.KnownMoves = max(q.Place.Moves, p.Router.Arrows.Place(want.Route.Key).Moves)
	return &want
}

// No request is held back, no want is declined, no waiter follows an object, and an object rests where it was last used.

func (*policy) Declined(object.Key, *exec.Queue, wire.ObjectHint) {}
func (*policy) Missing(object.Key, *exec.Queue)                   {}
func (*policy) Withdraw(wire.Want)                                {}
func (*policy) OnLoad(*wire.Load)                                 {}
func (*policy) Migrate([]*access.Use)                             {}
