package shelf

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Remnants is a state as it was captured, to be searched for what may be left of deleted objects. Any goroutine may do so.
type Remnants struct {
	contents *Contents
	archived map[int64]*generation
	moved    []int64
}

// RemnantsOfMoved stands for the receipts of some seconds, which have left for other shelves or come from them.
func RemnantsOfMoved(seconds []int64) *Remnants {
	return &Remnants{contents: New(0).Contents(), moved: slices.Clone(seconds)}
}

// Remnants captures a committed state.
func (s *State) Remnants() *Remnants {
	r := &Remnants{contents: s.Contents(), archived: map[int64]*generation{}}
	for second, g := range s.Archive.generations {
		r.archived[second] = &generation{chunks: slices.Clone(g.chunks)}
	}
	return r
}

// Finds is what searches of states have found.
type Finds struct {
	// Keys are those of erasures whose objects are still there.
	Keys map[object.Key]bool
	// Seconds are the dates of the receipts that may tell of a value. A receipt does not say which keys its operation has read.
	Seconds map[int64]bool
	// Moved are those of RemnantsOfMoved.
	Moved map[int64]bool
}

// Search looks through states for what some erasures are to be rid of. It reads only those
// archived receipts that are dated after some time, and counts all the others, which are many and soon expire.
func Search(states []*Remnants, erasures []atlas.Erasure, readAfter object.Millis) Finds {
	f := Finds{Keys: map[object.Key]bool{}, Seconds: map[int64]bool{}, Moved: map[int64]bool{}}
	through := map[object.Key]object.Version{}
	for _, e := range erasures {
		through[e.Key] = e.Through
	}
	for _, r := range states {
		for _, at := range r.moved {
			f.Moved[at] = true
		}
		for at, g := range r.archived {
			if at <= second(readAfter) || g.tells() {
				f.Seconds[at] = true
			}
		}
		for o := range r.contents.Objects.All {
			f.add(o, through)
		}
		for _, lane := range r.contents.GuestLanes {
			for _, kept := range lane.Kept {
				if len(kept.Replies) > 0 {
					f.Seconds[second(kept.Dated)] = true
				}
			}
			for o := range lane.Replied {
				f.add(o, through)
			}
		}
		for _, parcel := range r.contents.Outbox {
			for _, o := range parcel.Objects {
				f.add(o, through)
			}
		}
	}
	return f
}

func (f Finds) add(o *object.Object, through map[object.Key]object.Version) {
	if o.Exists() && o.Version <= through[o.Key] {
		f.Keys[o.Key] = true
	}
	for _, receipt := range o.Receipts {
		if at := second(receipt.ID.Time()); !f.Seconds[at] && tells(receipt) {
			f.Seconds[at] = true
		}
	}
}

// tells reports whether a receipt has any value or text.
func tells(receipt object.Receipt) bool {
	var outcome object.Outcome
	_, err := outcome.UnmarshalMsg(receipt.Outcome)
	return err != nil || outcome.Size() > 0
}

func (g *generation) tells() bool {
	for r, next, found := g.read(position{}); found; r, next, found = g.read(next) {
		if tells(r.Receipt) {
			return true
		}
	}
	return false
}
