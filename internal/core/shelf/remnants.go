package shelf

import (
	"math"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Remnants is a state as it was captured, to be searched for what may be left of deleted objects. Any goroutine may do so.
type Remnants struct {
	contents *Contents
	// oldestArchived is the second of the oldest receipts in the archive.
	oldestArchived int64
}

// Remnants captures a committed state.
func (s *State) Remnants() *Remnants {
	r := &Remnants{contents: s.Contents(), oldestArchived: math.MaxInt64}
	for second := range s.Archive.generations {
		r.oldestArchived = min(r.oldestArchived, second)
	}
	return r
}

// MayHave reports whether the state may have a value that some erasures, at least one, are to be rid of.
//
// A receipt does not say which keys its operation has read. So any counts that has some value or result,
// and an ID that could have run before the erasures.
func (r *Remnants) MayHave(erasures []atlas.Erasure) bool {
	horizon := erasures[len(erasures)-1].At + object.MaxLead
	through := map[object.Key]object.Version{}
	for _, e := range erasures {
		through[e.Key] = e.Through
	}
	tells := func(receipt object.Receipt) bool {
		if receipt.ID.Time() > horizon {
			return false
		}
		var outcome object.Outcome
		_, err := outcome.UnmarshalMsg(receipt.Outcome)
		return err != nil || outcome.Size() > 0
	}
	for o := range r.contents.Objects.All {
		if o.Exists() && o.Version <= through[o.Key] || slices.ContainsFunc(o.Receipts, tells) {
			return true
		}
	}
	for _, parcel := range r.contents.Outbox {
		for _, o := range parcel.Objects {
			if _, erased := through[o.Key]; erased && o.Exists() || slices.ContainsFunc(o.Receipts, tells) {
				return true
			}
		}
	}
	return r.oldestArchived <= second(horizon)
}
