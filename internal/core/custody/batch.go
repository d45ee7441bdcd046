package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// batch is a log entry and what waits for it.
type batch struct {
	changes shelf.Entry
	writes  map[object.Key]rewrite // that a later value may still replace
	touched []*history
	then    []func()
	urgent  bool
	latest  time.Duration // when to propose it even if it is not urgent
	size    int           // encoded
}

// rewrite is a write, and the value that it replaces.
type rewrite struct {
	*shelf.Write
	old []byte
}

// write adds a write to the entry, in the place of any earlier one to its object.
func (b *batch) write(w shelf.Write, old []byte) *shelf.Write {
	r, replaces := b.writes[w.Key]
	if !replaces {
		r = rewrite{new(shelf.Write), old}
		b.writes[w.Key] = r
		b.changes = append(b.changes, shelf.Change{Write: r.Write})
	}
	*r.Write = w
	r.Shorten(r.old)
	return r.Write
}

// spares are batches that have committed, kept so that their memory is used again. Growing each batch
// from nothing would make a tenth of a busy proxy's garbage.
type spares []*batch

func (s *spares) keep(b *batch) {
	const most, largest = 16, 4096
	if len(*s) < most && cap(b.changes) <= largest {
		*s = append(*s, b)
	}
}

// thin drops the spare that has been unused for longest, so that a burst's large batches do not stay for good.
func (s *spares) thin() { *s = slices.Delete(*s, 0, min(1, len(*s))) }

// take returns an empty batch.
func (s *spares) take() *batch {
	last := len(*s) - 1
	if last < 0 {
		return &batch{writes: map[object.Key]rewrite{}}
	}
	b := (*s)[last]
	*s = (*s)[:last]
	clear(b.writes)
	*b = batch{changes: emptied(b.changes), writes: b.writes, touched: emptied(b.touched), then: emptied(b.then)}
	return b
}

func emptied[S ~[]T, T any](s S) S {
	clear(s)
	return s[:0]
}
