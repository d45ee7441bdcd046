package shelf

import (
	"math"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// FenceLost is the change that fences a lost shelf for good: no term is ever that high.
func FenceLost(lost object.ShelfID) Change {
	return Change{Fence: &Fence{Giver: lost, Term: math.MaxUint64}}
}

// FencedLost reports whether the shelf has fenced another as lost, and so ignores its messages.
func (s *State) FencedLost(id object.ShelfID) bool {
	t := s.Lanes[Lane{id, true}]
	return t != nil && t.Fence == math.MaxUint64
}

// revive leaves a forward for each object, since its bucket still points to the lost shelf.
func (s *State) revive(r *Revival) {
	for _, o := range r.Objects {
		s.add(o)
		s.Forwards.set(o.Key, object.Place{Shelf: s.ID, Moves: o.Moves})
	}
	for _, a := range r.Forwards {
		if a.Place.Moves > s.Forwards.Get(a.Key).Moves {
			s.Forwards.set(a.Key, a.Place)
		}
	}
	for i := range r.Buckets {
		s.Buckets[r.Buckets[i].ID] = r.Buckets[i].unpack()
	}
	for _, a := range r.Names {
		s.Buckets[a.Key.Bucket()].Directory.set(a.Key, a.Place)
	}
	s.Recovery = s.Recovery.Join(&r.Report)
	if s.onRevive != nil {
		s.onRevive(r)
	}
}

// OnRevive has the state call a function with each part of a recovery's plan. Its drafts do not.
func (s *State) OnRevive(call func(*Revival)) { s.onRevive = call }

// DistrustReclaims is for a draft with entries that a later leader may have overwritten, so that their reclaims prove nothing.
// It lowers each bucket's high water to the move count up to which a name that the bucket does not list has surely been
// reclaimed. A count that is too low does no other harm, since a recovery leaps far above it.
func (s *State) DistrustReclaims(committed *State) {
	proven := func(id object.BucketID, directory *Directory) object.Moves {
		before := committed.Buckets[id]
		if before == nil {
			return 0
		}
		for key := range before.Directory.All {
			if _, listed := directory.get(key); !listed {
				return 0
			}
		}
		return before.HighWater.Moves
	}
	for id, b := range s.Buckets {
		b.HighWater.Moves = proven(id, &b.Directory)
	}
	for _, lane := range s.Lanes {
		for i, parcel := range lane.Outbox {
			parcel = new(*parcel)
			parcel.Buckets = slices.Clone(parcel.Buckets)
			for j := range parcel.Buckets {
				b := &parcel.Buckets[j]
				b.HighWater.Moves = proven(b.ID, new(directoryOf(b.Directory)))
			}
			lane.Outbox[i] = parcel
		}
	}
}
