package custody

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// A recovery must shut out every ID that the lost shelf ran, though the clocks that allowed it may
// have been wrong, and be forgotten by then. It shuts out all dates up to object.MaxLead after the
// atlas's known time. A later ID runs only once its date is saved where a recovery will look:
//
//  1. in the atlas, which hears of it in the holder's report;
//  2. by all the shelf's voters, of which a recovery freezes one;
//  3. by all the voters of a shelf that grants it a permit.
//
// These are also the sources of a permit, so a shelf that may serve soon has one of them.
// With right clocks none is needed, unless the known time lags: during and after an outage of the atlas.

// dateStep is the grid of the spans that are logged. So all shelves report the same ones, and one change covers the IDs of some seconds.
const dateStep = object.Millis(5000)

// savedDates follows shelf.State.Ahead to the voters' disks.
type savedDates struct {
	byVoters object.Dates
	// next is what the log has up to the index nextAt, which is 0 if that is no more than byVoters.
	next   object.Dates
	nextAt uint64
}

// MayRun reports whether a write whose ID has some date may run now. If not, it soon may.
func (l *Leader) MayRun(date object.Millis) bool {
	l.NoteDate(date)
	view := l.env.View
	return date <= view.Past+object.MaxLead || view.Ahead.Has(date) || l.dates.byVoters.Has(date) || l.permit.saved.Has(date)
}

// NoteDate logs a date that only wrong clocks may have allowed. It looks a step ahead, so that a steady flow of IDs does not wait.
func (l *Leader) NoteDate(date object.Millis) {
	step := date - date%dateStep
	span := object.Span{First: step - dateStep, Last: step + 2*dateStep - 1}
	if span.Last > l.env.View.Past+object.MaxLead && (!l.Draft.Ahead.Has(date) || !l.Draft.Ahead.Has(span.Last)) {
		l.logDates(span)
	}
}

func (l *Leader) logDates(span object.Span) {
	l.Do(shelf.Change{Ahead: &shelf.Ahead{Span: span, Past: l.env.View.Past}})
}

// SaveDates logs the dates of a shelf that asks for a permit or was lost, and reports whether all voters have them already.
func (l *Leader) SaveDates(dates object.Dates) bool {
	if !l.Draft.Ahead.Covers(dates) {
		l.logDates(object.Span{Last: dates.Through})
		for _, span := range dates.Later {
			l.logDates(span)
		}
	}
	return l.dates.byVoters.Covers(dates)
}

// Unreported returns the shelf's dates if the atlas lacks any of them.
func (l *Leader) Unreported() *object.Dates {
	if l.env.View.Ahead.Covers(l.Draft.Ahead) {
		return nil
	}
	return new(l.Draft.Ahead)
}

// tickDates notes what all voters have, and has a grantor asked while the dates are saved nowhere.
func (l *Leader) tickDates() {
	d := &l.dates
	if d.nextAt == 0 && !d.byVoters.Equal(l.Committed.Ahead) {
		d.next, d.nextAt = l.Committed.Ahead, l.group.Applied()
	}
	if d.nextAt != 0 && l.group.AllHave(d.nextAt, l.permit.removed) {
		d.byVoters, d.nextAt = d.next, 0
	}
	l.permit.unsaved = nil
	if d.nextAt != 0 && !l.permit.saved.Covers(l.Draft.Ahead) {
		l.permit.unsaved = l.Unreported()
	}
}
