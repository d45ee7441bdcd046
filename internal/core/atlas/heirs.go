package atlas

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Retire has a shelf that is open or retiring give its objects to another, in an atlas that came from Edit.
func (a *Atlas) Retire(s *Shelf, heir object.ShelfID) {
	if s.knowsHeirs() && !slices.Contains(s.Heirs, heir) {
		s.Heirs = append(slices.Clone(s.Heirs), heir)
	}
	s.State = Retiring
	s.Successor = heir
}

func (s *Shelf) knowsHeirs() bool { return len(s.Heirs) > 0 || s.Successor == 0 || s.State == Lost }

// Predecessors lists the shelves whose objects one may have taken over. A shelf that retires gets another
// successor when its first fails. So one whose heirs were not recorded may have given its objects to any.
// Its buckets go to any shelf, so all count if the recovery has found no copy of some bucket.
// A lost shelf's successor never counts, since it opens only afterwards.
func (a *Atlas) Predecessors(of object.ShelfID) (ids []object.ShelfID) {
	next := a.Shelf(a.Shelf(of).Successor)
	blank := a.IsLost(of) && next != nil && next.Recovery != nil && next.Recovery.Copied < next.Recovery.Buckets
	for i := range a.Shelves {
		s := &a.Shelves[i]
		if s.ID == of || a.IsLost(of) && s == next {
			continue
		}
		if s.Successor == of || slices.Contains(s.Heirs, of) || !s.knowsHeirs() || blank && len(s.Heirs) > 0 {
			ids = append(ids, s.ID)
		}
	}
	return ids
}
