package changefeed

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Mask takes erased values out of records that may come from anywhere: from a disk that has missed
// an erasure, or from a cut that is older than it. It never changes, and its zero value hides nothing.
type Mask struct {
	through eraser
	latest  object.Millis
}

// NewMask returns the mask of some erasures.
func NewMask(erasures []atlas.Erasure) Mask {
	m := Mask{make(eraser, len(erasures)), Now}
	for _, erasure := range erasures {
		m.through.add(erasure)
	}
	return m
}

// AndAfter returns a mask in which even the erasures that have dates cover those after some time.
func (m Mask) AndAfter(latest object.Millis) Mask { return Mask{m.through, latest} }

// Apply returns encoded records with markers in the place of the erased values. It does not change its argument.
func (m Mask) Apply(records []byte) []byte {
	masked, _ := m.through.apply(run{records: records}, m.latest)
	return masked.records
}

// DiscardLoaded has the files from before the start dropped, for a disk that has missed erasures which
// nobody remembers. Like damaged ones, their records are welcome again.
func (s *Store) DiscardLoaded() {
	loaded := s.segments(func(seg *segment) bool { return seg.opened == 0 })
	s.locked(func() {
		for _, seg := range loaded {
			seg.damaged = true
		}
	})
}
