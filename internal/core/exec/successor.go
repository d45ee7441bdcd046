package exec

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/wire"
)

// A retiring shelf takes no objects, and has no buckets in which to make stubs. Emptying it may take minutes. So a request
// that needs either goes to the shelf's successor, and its wants bring its objects there ahead of the rest.
// A shelf never opens again, so such a request cannot go round in circles.

// waitsInVain reports whether a request lacks an object on a shelf that takes no more.
func (s *Shelf) waitsInVain(r *wire.OpRequest) bool {
	return s.Leader.Draft.Sealed && slices.ContainsFunc(r.Op.Keys, s.Lacks)
}

// passToSuccessor sends a request on with the keys that it has found, which its origin may not know. It returns false
// if the shelf is open, or has no open successor. The waiter may be nil, and otherwise the caller must dismiss it.
func (s *Shelf) passToSuccessor(r *wire.OpRequest, w *Waiter) bool {
	to := s.Env.View.Successor(s.ID)
	if to == 0 || to == s.ID {
		return false
	}
	if w != nil {
		r.Left = w.Until - s.Env.Now
	}
	s.Queues.release(r.Op.Keys)
	SetHost(r, to)
	s.Node.Route(r)
	return true
}
