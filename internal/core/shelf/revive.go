package shelf

import (
	"math"

	"github.com/halden-market/fletch/internal/core/object"
)

// FenceLost is the change that fences a lost shelf for good: no term is ever that high.
func FenceLost(lost object.ShelfID) Change {
	return Change{Fence: &Fence{Giver: lost, Term: math.MaxUint64}}
}

// FencedLost reports whether the shelf has fenced another as lost, and so ignores its messages.
func (s *State) FencedLost(id object.ShelfID) bool {
	t := s.Lanes[Lane{id, true}]
	return t != nil && t.Fence == math.MaxUint64
}

// revive leaves a forward for each object, since its bucket still points to the lost shelf.
func (s *State) revive(r *Revival) {
	for _, o := range r.Objects {
		s.add(o)
		s.Forwards.set(o.Key, object.Place{Shelf: s.ID, Moves: o.Moves})
	}
	for _, a := range r.Forwards {
		if a.Place.Moves > s.Forwards.Get(a.Key).Moves {
			s.Forwards.set(a.Key, a.Place)
		}
	}
	for i := range r.Buckets {
		s.Buckets[r.Buckets[i].ID] = r.Buckets[i].unpack()
	}
	s.Recovery = s.Recovery.Join(&r.Report)
}
