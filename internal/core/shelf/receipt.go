package shelf

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// An object carries only its latest receipts. A busy one spills the rest into the
// archive of whatever shelf it is on, and remembers just the shelf and the IDs'
// times. So it moves as lightly with a million receipts as with a hundred, and
// only an ID that is as old as a spilled one has to be looked up elsewhere.

// record appends in place, to an array that copies of the object may share. That is
// safe because an object is clipped whenever it enters another State.
func (s *State) record(r *Record) {
	o := s.held(r.Key)
	o.Receipts = append(o.Receipts, r.Receipt)
	s.bytes += receiptsWeight(o.Receipts[len(o.Receipts)-1:])
}

func (s *State) spill(spill *Spill) {
	o := s.held(spill.Key)
	mark := object.Spill{Shelf: s.ID}
	others := make([]object.Spill, 0, len(o.Spills)+1)
	for _, earlier := range o.Spills {
		mark.Serial = max(mark.Serial, earlier.Serial)
		if earlier.Shelf == s.ID {
			mark.Dates = earlier.Dates
		} else {
			others = append(others, earlier)
		}
	}
	mark.Serial++
	for _, receipt := range o.Receipts[:spill.Count] {
		mark.Dates = mark.Dates.With(instant(receipt.ID), spill.Past)
		if s.Archive != nil {
			s.Archive.add(Record{o.Key, receipt})
		}
	}
	s.bytes -= receiptsWeight(o.Receipts[:spill.Count])
	o.Receipts = slices.Clone(o.Receipts[spill.Count:])
	o.Spills = append(others, mark)
}

func (s *State) expire(e *Expire) {
	if e.Key == "" {
		if s.Archive != nil {
			s.Archive.expire(e)
		}
		return
	}
	o := s.held(e.Key)
	receipts, spills := o.Receipts, o.Spills
	s.bytes -= receiptsWeight(receipts)
	o.Receipts, o.Spills = nil, nil
	for i, r := range receipts {
		if r.ID.Time() > e.Horizon {
			if o.Receipts == nil {
				o.Receipts = make([]object.Receipt, 0, len(receipts)-i)
			}
			o.Receipts = append(o.Receipts, r)
		} else {
			o.Dropped = o.Dropped.With(instant(r.ID), e.Past)
		}
	}
	s.bytes += receiptsWeight(o.Receipts)
	for _, spill := range spills {
		if spill.Dates.Last() > e.Horizon {
			o.Spills = append(o.Spills, spill)
		} else {
			o.Dropped = o.Dropped.Union(spill.Dates, e.Past)
		}
	}
}

func instant(id object.OpID) object.Span { return object.Span{First: id.Time(), Last: id.Time()} }

// Expires reports whether an object has anything that a horizon would drop.
func Expires(o *object.Object, horizon object.Millis) bool {
	return slices.ContainsFunc(o.Receipts, func(r object.Receipt) bool { return r.ID.Time() <= horizon }) ||
		slices.ContainsFunc(o.Spills, func(s object.Spill) bool { return s.Dates.Last() <= horizon })
}
