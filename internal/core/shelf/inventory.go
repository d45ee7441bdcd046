package shelf

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Inventory is all that a shelf knew of names at one point of its log, for a recovery to read.
// It never changes, and equal states give equal items. So a reader may go on from any name, at any replica.
type Inventory struct {
	state *State
	lost  bool
	// aside has the items that the state does not keep in order, from the first page on.
	aside []Item
}

// NewInventory takes a state that will not change again, such as a fresh draft. That of a lost shelf comes with its objects.
func NewInventory(state *State, lost bool) *Inventory { return &Inventory{state: state, lost: lost} }

// Summary describes the buckets and the lanes.
func (inv *Inventory) Summary() *Summary {
	s := inv.state
	summary := &Summary{CreatedBuckets: s.CreatedBuckets, Taken: s.Took()}
	for _, id := range s.BucketIDs() {
		summary.Buckets = append(summary.Buckets, BucketCopy{ID: id, HighWater: s.Buckets[id].HighWater})
	}
	for in, parcel := range s.outboxes {
		for _, b := range parcel.Buckets {
			summary.Buckets = append(summary.Buckets, BucketCopy{b.ID, in, b.HighWater})
		}
	}
	for lane := range s.Lanes {
		summary.Newest = max(summary.Newest, lane.Peer)
	}
	if s.OnlyPlanned() {
		summary.PlannedFrom = s.Recovery.Sources
	}
	return summary
}

// OnlyPlanned reports whether the state is a successor's, from before it served. It fences the lost shelves as it opens.
func (s *State) OnlyPlanned() bool { return s.Recovery != nil && len(s.Lanes) == 0 }

// Took has the last number that the shelf has taken on each lane.
func (s *State) Took() (marks []atlas.LaneMark) {
	for _, id := range s.LaneIDs() {
		if taken := s.Lane(id).Taken; taken > 0 {
			marks = append(marks, atlas.LaneMark{Giver: id.Peer, Express: id.Express, Number: taken})
		}
	}
	return marks
}

func (s *State) outboxes(yield func(Through, *Parcel) bool) {
	for _, lane := range s.BusyLanes() {
		for _, parcel := range s.Lanes[lane].Outbox {
			if !yield(Through{lane, parcel.Number}, parcel) {
				return
			}
		}
	}
}

// itemOverhead is about what an item takes in its reader's memory, beside its key and its object.
const itemOverhead = 128

// Page returns, in order of key, all items of the names after one key and through another.
// That is "" if no more follow. The page has at most about four times so many bytes.
func (inv *Inventory) Page(after object.Key, bytes int) (items []Item, through object.Key) {
	from := after + "\x00"
	beyond := func(item Item) bool { return through != "" && item.Key > through }
	for _, list := range []iter.Seq[Item]{inv.held(from), inv.listed(from), inv.forwarded(from), inv.rest(from)} {
		size := 0
		for item := range list {
			if beyond(item) {
				break
			}
			items = append(items, item)
			size += itemOverhead + len(item.Key)
			if item.Object != nil {
				size += item.Object.Size()
			}
			if size >= bytes {
				through = item.Key
			}
		}
	}
	items = slices.DeleteFunc(items, beyond)
	slices.SortStableFunc(items, byKey)
	return items, through
}

func byKey(a, b Item) int { return cmp.Compare(a.Key, b.Key) }

func (inv *Inventory) copyOf(o *object.Object, in Through) Item {
	item := Item{Key: o.Key, Kind: Held, Place: object.Place{Moves: o.Moves}, Parcel: in}
	if inv.lost || inv.state.FencedLost(in.Lane.Peer) {
		item.Object = o
		item.Found = inv.state.Recovery.Found(o.Key)
	}
	return item
}

func (inv *Inventory) held(from object.Key) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for walk := inv.state.walkFrom(from); !walk.Done(); {
			if !yield(inv.copyOf(inv.state.Objects.Peek(walk.Next()), Through{})) {
				return
			}
		}
	}
}

func (inv *Inventory) listed(from object.Key) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for key, place := range inv.state.entries(from) {
			if !yield(Item{Key: clone(key), Kind: Listed, Place: place}) {
				return
			}
		}
	}
}

func (inv *Inventory) forwarded(from object.Key) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		inv.state.Forwards.ordered().Ascend(from, func(key object.Key, place object.Place) bool {
			return yield(Item{Key: key, Kind: Forwarded, Place: place})
		})
	}
}

// rest has the outboxes and the kept replies, which are bounded, and the passed objects.
func (inv *Inventory) rest(from object.Key) iter.Seq[Item] {
	if inv.aside == nil {
		inv.aside = []Item{}
		for in, parcel := range inv.state.outboxes {
			for _, o := range parcel.Objects {
				inv.aside = append(inv.aside, inv.copyOf(o, in))
			}
			for _, b := range parcel.Buckets {
				for _, a := range b.Directory {
					inv.aside = append(inv.aside, Item{Key: a.Key, Kind: Listed, Place: a.Place, Parcel: in})
				}
			}
		}
		for _, passed := range inv.state.Passed {
			inv.aside = append(inv.aside, Item{Key: passed.Key, Kind: Passed, Place: object.Place{Moves: passed.Moves}})
		}
		for _, lane := range inv.state.GuestLanes {
			if inv.lost || inv.state.FencedLost(lane.Peer) {
				for o := range lane.Replied {
					inv.aside = append(inv.aside, Item{Key: o.Key, Kind: Replied, Object: o})
				}
			}
		}
		slices.SortStableFunc(inv.aside, byKey)
	}
	first, _ := slices.BinarySearchFunc(inv.aside, Item{Key: from}, byKey)
	return slices.Values(inv.aside[first:])
}

// walkFrom is a Walk that leaves out the keys before one.
func (s *State) walkFrom(from object.Key) Walk {
	w := s.Walk()
	w.unpacked = slices.DeleteFunc(w.unpacked, func(key object.Key) bool { return key < from })
	heap.Init(&w.unpacked)
	if len(w.pages) > 0 {
		w.pages = w.pages[s.Objects.packed.pageFor(from):]
		w.skip(w.pages[0].before(from))
	}
	return w
}
