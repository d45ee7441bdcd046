package object

import "cmp"

//msgp:tuple Mark

// Mark names a committed entry of a shelf's log, or for shelf 0 of the atlas's. The zero value names none.
type Mark struct {
	Shelf       ShelfID
	Term, Index uint64
}

// Compare orders the marks of one log as an election orders logs.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Term, other.Term), cmp.Compare(m.Index, other.Index))
}
