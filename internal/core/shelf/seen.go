package shelf

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Seen marks the last commit of each other shelf on which a state rests, in the order of their IDs.
// witness/neighbours.go says what that is for.
type Seen []object.Mark

// Covers reports whether it has that mark, or a later one of the same shelf.
func (s Seen) Covers(mark object.Mark) bool {
	at, found := s.find(mark.Shelf)
	return found && s[at].Compare(mark) >= 0
}

// Add keeps the later of two marks of one shelf.
func (s *Seen) Add(mark object.Mark) {
	switch at, found := s.find(mark.Shelf); {
	case !found:
		*s = slices.Insert(*s, at, mark)
	case mark.Compare((*s)[at]) > 0:
		(*s)[at] = mark
	}
}

func (s Seen) find(id object.ShelfID) (at int, found bool) {
	return slices.BinarySearchFunc(s, id, func(mark object.Mark, id object.ShelfID) int { return cmp.Compare(mark.Shelf, id) })
}
