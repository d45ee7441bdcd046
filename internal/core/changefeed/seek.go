package changefeed

import (
	"cmp"
	"math"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// The times from which a consumer gets all that is kept, and only what is yet to come.
const (
	Oldest object.Millis = 0
	Now    object.Millis = math.MaxInt64
)

// Seek begins a consumer's first page, which has no records. Its cursor is before the changes that are dated at or after some time.
func (reader Reader) Seek(filter Filter, since object.Millis) *Read {
	r := reader.begin(NewCursor(reader.Feed, filter))
	r.question.Kind, r.question.Since = Positions, since
	r.page.More = true
	for i := range r.Atlas.Shelves {
		switch s := &r.Atlas.Shelves[i]; {
		case s.State == atlas.Lost: // nothing says when, so a consumer that asks for a time is told
			r.progress(s.ID).Over = !s.Recovering() && (since == Oldest || since == Now)
		case s.State == atlas.Retired && (since == Now || s.Remains.Length(r.Feed.ID) == 0):
			r.progress(s.ID).Over = true
		default:
			r.add(Want{Shelf: s.ID})
		}
	}
	return r
}

// place chooses among the positions that a stream's sources have named. A stream that nobody can place is read
// from its first record, since an early start costs only repeats or a gap, where a late one would hide changes.
func (r *Read) place(t *task) {
	doubtful := len(t.awaited) > 0 || slices.ContainsFunc(t.heard, func(b Batch) bool { return b.Status == Unsure })
	placed := slices.DeleteFunc(t.heard, func(b Batch) bool { return b.Status != More && b.Status != Skipped })
	slices.SortFunc(placed, func(a, b Batch) int {
		return cmp.Or(cmp.Compare(a.To.Next, b.To.Next), cmp.Compare(b.Status, a.Status))
	})
	switch since := r.question.Since; {
	case len(placed) > 0 && since == Now:
		t.At = placed[len(placed)-1].To
	case doubtful && 2*len(placed) <= len(keepers(r.Atlas, t.Shelf)):
	case len(placed) == 0:
		t.At.Next = r.Atlas.Shelf(t.Shelf).Remains.Length(r.Feed.ID)
	default:
		t.At = placed[0].To
		if placed[0].Status == Skipped && since != Oldest {
			r.page.Gaps = append(r.page.Gaps, Gap{Shelf: t.Shelf, Reason: Dropped})
		}
	}
}
