package access

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// sample has the keys of a shelf's latest operations. It is large enough to show, even beside
// a sale, which objects are needed together about once a second.
type sample struct {
	ring [2048][]object.Key
	runs int // since it was last drained
}

func (s *sample) add(keys []object.Key) {
	s.ring[s.runs%len(s.ring)] = keys
	s.runs++
}

func (s *sample) drain() [][]object.Key {
	operations := s.ring[:min(s.runs, len(s.ring))]
	s.runs = 0
	return operations
}

// Workset is objects that could move to another shelf together, and take some work along.
type Workset struct {
	Keys []object.Key
	// Share is their part of the shelf's load.
	Share float32
}

// Worksets divides the shelf's latest operations into sets that have no busy object in
// common, largest first. A set lists only the busiest objects of each operation. The lighter
// ones will be brought to them when they are next needed.
func (s *Stats) Worksets(now time.Duration) []Workset {
	operations := s.sample.drain()
	var sets []*Workset
	setOf := map[object.Key]*Workset{}
	for _, keys := range operations {
		set := &Workset{Share: 1 / float32(len(operations))}
		sets = append(sets, set)
		for _, key := range s.anchors(keys, now) {
			switch other := setOf[key]; other {
			case nil:
				set.Keys = append(set.Keys, key)
				setOf[key] = set
			case set:
			default:
				for _, joining := range set.Keys {
					setOf[joining] = other
				}
				other.Keys = append(other.Keys, set.Keys...)
				other.Share += set.Share
				set.Keys = nil
				set = other
			}
		}
	}
	var found []Workset
	for _, set := range sets {
		if len(set.Keys) > 0 {
			found = append(found, *set)
		}
	}
	slices.SortStableFunc(found, func(a, b Workset) int { return cmp.Compare(b.Share, a.Share) })
	return found
}

// anchors picks the objects of an operation that are busy, or nearly as busy as any, and
// their companions.
func (s *Stats) anchors(keys []object.Key, now time.Duration) (anchors []object.Key) {
	var highest float32
	for _, key := range keys {
		highest = max(highest, s.Rate(key, now))
	}
	for _, key := range keys {
		if rate := s.Rate(key, now); rate > 0 && rate >= min(highest/4, Busy) {
			anchors = append(anchors, key)
			if companion := s.uses[key].Companion(); s.uses[companion] != nil {
				anchors = append(anchors, companion)
			}
		}
	}
	return anchors
}
