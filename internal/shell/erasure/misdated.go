package erasure

import (
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/object"
)

// misdated has the future dates that changes may bear already, from clocks that were ahead. A ledger's entry must cover those too.
//
// Each proxy goes by the changes that it erases in its feeds, and by those that they have dropped. It also goes by the receipts
// that it sees, whose IDs the same clocks may have dated. It hears of the others' dates as they agree on an erasure.
type misdated struct {
	mu    sync.Mutex
	dates object.Dates
}

// see takes the seconds of some receipts. An operation runs from object.MaxLead before its ID's date, for as long as receipts are kept.
func (m *misdated) see(seconds map[int64]bool, kept object.Millis) {
	var spans []object.Span
	for s := range seconds {
		spans = append(spans, object.Span{First: object.Millis(s*1000) - object.MaxLead, Last: object.Millis(s*1000+1000) + kept})
	}
	m.add(spans)
}

func (m *misdated) add(spans []object.Span) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dates = m.dates.Union(object.Dates{Later: spans}, 0)
}

// after forgets the spans that have ended by some time, and returns the others.
func (m *misdated) after(now object.Millis) []object.Span {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dates.Later = slices.DeleteFunc(slices.Clone(m.dates.Later), func(s object.Span) bool { return s.Last <= now })
	return m.dates.Later
}
