package shelf

import (
	"math"

	"github.com/halden-market/fletch/internal/object"
)

// Shun is the change that fences a lost shelf for good: no term is ever that high.
func Shun(lost object.ShelfID) Change {
	return Change{Fence: &Fence{Giver: lost, Term: math.MaxUint64}}
}

// Shuns reports whether the shelf has sworn to believe nothing more from another.
func (s *State) Shuns(id object.ShelfID) bool {
	t := s.Lanes[Lane{id, true}]
	return t != nil && t.Fence == math.MaxUint64
}

// revive leaves a note for each object, since its bucket still points to the lost shelf.
func (s *State) revive(r *Revival) {
	for _, o := range r.Objects {
		s.add(own(o))
		s.Notes[o.Key] = object.Place{Shelf: s.ID, Moves: o.Moves}
	}
	for _, a := range r.Notes {
		if a.Place.Moves > s.Notes[a.Key].Moves {
			s.Notes[a.Key] = a.Place
		}
	}
	for i := range r.Buckets {
		s.Buckets[r.Buckets[i].ID] = r.Buckets[i].unpack()
	}
	s.Findings = s.Findings.Join(&r.Findings)
}
