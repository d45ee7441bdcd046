package shelf

import (
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// blankOutcome is what a blank receipt answers: its ID has been used, and what came of that is no longer known.
var blankOutcome, _ = (&object.Outcome{Status: object.TooOld}).MarshalMsg(nil)

func blanked(r object.Receipt) object.Receipt {
	if tells(r) {
		r.Outcome = blankOutcome
	}
	return r
}

func (s *State) blank(b *Blank) {
	if b.Archived {
		if s.Archive != nil {
			s.Archive.blank(b)
		}
		return
	}
	o := s.held(b.Key)
	s.bytes -= receiptsWeight(o.Receipts)
	o.Receipts = slices.Clone(o.Receipts)
	for i := range 1 + slices.IndexFunc(o.Receipts, func(r object.Receipt) bool { return r.ID == b.Through }) {
		o.Receipts[i] = blanked(o.Receipts[i])
	}
	s.bytes += receiptsWeight(o.Receipts)
}

// blank makes the generation anew, since snapshots may share its chunks.
func (a *Archive) blank(b *Blank) {
	at := second(b.Through.Time())
	old := a.generations[at]
	if old == nil { // it has expired meanwhile
		return
	}
	a.drop(at)
	passed := false
	for r, next, found := old.read(position{}); found; r, next, found = old.read(next) {
		if !passed {
			passed = r.Key == b.Key && r.Receipt.ID == b.Through
			r.Receipt = blanked(r.Receipt)
		}
		a.store(r)
	}
}

// BlankAfter returns the change that would blank an object's receipts which are dated after some time, if any of those has a value.
func BlankAfter(o *object.Object, at object.Millis) (b Blank, needed bool) {
	for _, r := range slices.Backward(o.Receipts) {
		if r.ID.Time() > at && tells(r) {
			return Blank{Key: o.Key, Through: r.ID}, true
		}
	}
	return b, false
}

// BlanksAfter returns the changes that would blank all receipts which are dated after some time's second.
func (a *Archive) BlanksAfter(at object.Millis) (blanks []Blank) {
	for _, s := range slices.Sorted(maps.Keys(a.generations)) {
		if s > second(at) {
			last := a.generations[s].last()
			blanks = append(blanks, Blank{Key: last.Key, Through: last.Receipt.ID, Archived: true})
		}
	}
	return blanks
}

func (g *generation) last() (last Record) {
	for r, next, found := g.read(position{chunk: uint32(len(g.chunks) - 1)}); found; r, next, found = g.read(next) {
		last = r
	}
	return last
}
