package shelf

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// An object carries only its latest receipts. A busy one spills the rest into the
// archive of whatever shelf it is on, and remembers just the shelf and the IDs'
// times. So it moves as lightly with a million receipts as with a hundred, and
// only an ID that is as old as a spilled one has to be looked up elsewhere.
//
// Operations that wait for a touring object all have IDs as old as that, and the object would be gone
// before the answers came. So it may also carry digests of the IDs that it has spilled in the last seconds.

const (
	// listedFor outlasts the lap of a tour.
	listedFor object.Millis = 5000
	// maxListed bounds the spills to one shelf whose digests are kept.
	maxListed = 16
)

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
	spilled := digestsOf(o.Receipts[:spill.Count])
	others := make([]object.Spill, 0, len(o.Spills)+1)
	for _, earlier := range o.Spills {
		mark.Serial = max(mark.Serial, earlier.Serial)
		earlier = forgetDigests(earlier, spilled.Last-listedFor)
		if earlier.Shelf == s.ID {
			mark.Dates, mark.Recent, mark.Unlisted = earlier.Dates, earlier.Recent, earlier.Unlisted
		} else {
			others = append(others, earlier)
		}
	}
	mark.Serial++
	switch {
	case !spill.Listed:
		mark.Recent, mark.Unlisted = nil, 0
	case len(mark.Recent) == 0:
		mark.Recent, mark.Unlisted = []object.Digests{spilled}, mark.Dates.Last()
	default:
		mark.Recent = append(slices.Clip(mark.Recent), spilled)
	}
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

func digestsOf(receipts []object.Receipt) object.Digests {
	d := object.Digests{Of: make([]uint32, len(receipts))}
	for i, r := range receipts {
		d.Last = max(d.Last, r.ID.Time())
		d.Of[i] = r.ID.Digest()
	}
	return d
}

// forgetDigests drops those up to a date, and leaves room for one more spill's.
func forgetDigests(s object.Spill, through object.Millis) object.Spill {
	for len(s.Recent) >= maxListed || len(s.Recent) > 0 && s.Recent[0].Last <= through {
		s.Unlisted = max(s.Unlisted, s.Recent[0].Last)
		s.Recent = s.Recent[1:]
	}
	if len(s.Recent) == 0 {
		s.Recent = nil // as after a snapshot
	}
	return s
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
