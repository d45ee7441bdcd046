package atlas

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Retire has a shelf that is open or retiring give its objects to another, in an atlas that came from Edit.
func (s *Shelf) Retire(heir object.ShelfID) {
	if s.knowsHeirs() && !slices.Contains(s.Heirs, heir) {
		s.Heirs = append(slices.Clone(s.Heirs), heir)
	}
	s.State = Retiring
	s.Successor = heir
}

func (s *Shelf) knowsHeirs() bool { return len(s.Heirs) > 0 || s.Successor == 0 || s.State == Lost }
