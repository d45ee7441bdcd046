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
	ring [2048]run
	runs int
}

type run struct {
	keys []object.Key
	at   time.Duration
}

func (s *sample) add(keys []object.Key, now time.Duration) {
	s.ring[s.runs%len(s.ring)] = run{keys, now}
	s.runs++
}

// since lists the keys of the operations that ran after some moment, as far as the sample has them.
func (s *sample) since(moment time.Duration) (operations [][]object.Key) {
	for _, r := range s.ring[:min(s.runs, len(s.ring))] {
		if r.at > moment {
			operations = append(operations, r.keys)
		}
	}
	return operations
}

// Tie is busy objects that an operation has lately needed together. Were they in different regions,
// some would have been lent for it.
type Tie []*Use

// Ties lists one tie for each such operation, and says for how long the list goes back.
func (s *Stats) Ties(now time.Duration) (ties []Tie, span time.Duration) {
	for _, keys := range s.sample.since(now - rateMemory) {
		var tie Tie
		for _, key := range keys {
			if u := s.uses[key]; u != nil && u.Rate(now) >= Busy {
				tie = append(tie, u)
			}
		}
		if len(tie) > 1 {
			ties = append(ties, tie)
		}
	}
	return ties, min(rateMemory, now-s.sample.ring[s.sample.runs%len(s.sample.ring)].at)
}

// Workset is objects that could move to another shelf together, and take some work along.
type Workset struct {
	Keys []object.Key
	// Share is their part of the shelf's load.
	Share float32
}

// Worksets divides the operations of the last second into sets that have no busy object in
// common, largest first. A set lists only the busiest objects of each operation. The lighter
// ones will be brought to them when they are next needed.
func (s *Stats) Worksets(now time.Duration) []Workset {
	operations := s.sample.since(now - time.Second)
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
// their companions, and theirs.
func (s *Stats) anchors(keys []object.Key, now time.Duration) (anchors []object.Key) {
	var highest float32
	for _, key := range keys {
		highest = max(highest, s.Rate(key, now))
	}
	for _, key := range keys {
		if rate := s.Rate(key, now); rate > 0 && rate >= min(highest/4, Busy) {
			anchors = append(anchors, key)
			for u := s.uses[s.uses[key].Companion()]; u != nil && !slices.Contains(anchors, u.Key); u = s.uses[u.Companion()] {
				anchors = append(anchors, u.Key)
			}
		}
	}
	return anchors
}
