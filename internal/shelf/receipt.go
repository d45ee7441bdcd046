package shelf

import (
	"slices"

	"github.com/halden-market/fletch/internal/object"
)

// An object carries only its latest receipts. A busy one spills the rest into the
// archive of whatever shelf it is on, and remembers just the shelf and the newest
// ID time. So it moves as lightly with a million receipts as with a hundred, and
// only an ID that is as old as a spilled one has to be looked up elsewhere.

// record appends in place, to an array that copies of the object may share. That is
// safe because an object is clipped whenever it enters another State.
func (s *State) record(r *Record) { s.held(r.Key).Receipts.Add(r.Receipt) }

func (s *State) spill(spill *Spill) {
	o := s.held(spill.Key)
	mark := object.Spill{Shelf: s.ID}
	others := make([]object.Spill, 0, len(o.Spills)+1)
	for _, earlier := range o.Spills {
		mark.Serial = max(mark.Serial, earlier.Serial)
		if earlier.Shelf == s.ID {
			mark.Newest = earlier.Newest
		} else {
			others = append(others, earlier)
		}
	}
	mark.Serial++
	var kept object.Receipts
	for i, receipt := range o.Receipts.All() {
		if i >= spill.Count {
			kept.Add(receipt)
		} else if mark.Newest = max(mark.Newest, receipt.ID.Time()); s.Archive != nil {
			s.Archive.add(Record{o.Key, receipt})
		}
	}
	o.Receipts, o.Spills = kept, append(others, mark)
}

func (s *State) expire(e *Expire) {
	if e.Key == "" {
		if s.Archive != nil {
			s.Archive.expire(e.Horizon)
		}
		return
	}
	o := s.held(e.Key)
	outlives := func(at object.Millis) bool {
		if at <= e.Horizon {
			o.Dropped = max(o.Dropped, at)
		}
		return at > e.Horizon
	}
	receipts, spills := o.Receipts, o.Spills
	o.Receipts, o.Spills = object.Receipts{}, nil
	for _, receipt := range receipts.All() {
		if outlives(receipt.ID.Time()) {
			o.Receipts.Add(receipt)
		}
	}
	for _, spill := range spills {
		if outlives(spill.Newest) {
			o.Spills = append(o.Spills, spill)
		}
	}
}

// Expires reports whether an object has anything that a horizon would drop.
func Expires(o *object.Object, horizon object.Millis) bool {
	for _, receipt := range o.Receipts.All() {
		if receipt.ID.Time() <= horizon {
			return true
		}
	}
	return slices.ContainsFunc(o.Spills, func(s object.Spill) bool { return s.Newest <= horizon })
}
