// Package merge makes a backup of the parts that shelves hand out, or that are left on disks. Package backup says how a cut is taken.
//
// It promises each object's one true copy, and an error if the parts of a cut lack anything. No proxy's core runs it:
// the command line does, and so does the simulator, which needs it to be deterministic.
package merge

import (
	"container/heap"
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
)

// Whole is what the summaries of all parts say together.
type Whole struct {
	// Highest and Used are as in a Summary.
	Highest object.Version
	Used    object.Dates
	buckets map[object.BucketID]backup.Rank
	parts   int
	filled  []object.ShelfID       // whose parts have anything
	heard   map[object.ShelfID]int // by how many of the parts' markers
}

// Add takes one more part's summary.
func (w *Whole) Add(s *backup.Summary) {
	if w.buckets == nil {
		w.buckets = map[object.BucketID]backup.Rank{}
		w.heard = map[object.ShelfID]int{}
	}
	w.parts++
	if s.Entries+len(s.Buckets) > 0 {
		w.filled = append(w.filled, s.Shelf)
	}
	for _, id := range s.Heard {
		w.heard[id]++
	}
	w.Highest = max(w.Highest, s.Highest)
	w.Used = w.Used.Union(s.Used, 0)
	for _, b := range s.Buckets {
		w.buckets[b.ID] = max(w.buckets[b.ID], b.Rank)
	}
}

// CheckMoment fails unless every part's marker has waited for each of the shelves. Only then is the cut one moment.
// A shelf with an empty part is left out, since it may have opened after the others had met. If it has done anything
// before its marker, that had committed before the shelves which took its objects halted.
func (w *Whole) CheckMoment() error {
	for _, id := range w.filled {
		if w.heard[id] < w.parts {
			return fmt.Errorf("%w: it may not be one moment, since %d of %d shelves went on before they had heard of shelf %d", ErrSpoiled, w.parts-w.heard[id], w.parts, id)
		}
	}
	return nil
}

// Regions lists those that keys may name.
func (w *Whole) Regions() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.bucketCounts())), func(region string) bool { return region == "" })
}

func (w *Whole) bucketCounts() map[string]int {
	counts := map[string]int{}
	for id := range w.buckets {
		counts[id.Region]++
	}
	return counts
}

// Reader returns a part's next page, which is empty at the end.
type Reader func() (*backup.Page, error)

// Merge yields the objects at the cut in the order of their keys, without the stubs that carry
// nothing. It holds one page of each part at a time.
//
// The buckets say which names were in use, and each of those gets its copy of the highest rank. Any other
// copy is stale: it has been taken, and its giver has not heard so. Rank alone would not do,
// since the newest copy may have been deleted and its stub reclaimed.
func (w *Whole) Merge(parts []Reader, yield func(*backup.Entry) error) error {
	for region, count := range w.bucketCounts() {
		if count != object.BucketCount(region) {
			return fmt.Errorf("the cut is incomplete: it has %d of the %d buckets of region %q", count, object.BucketCount(region), region)
		}
	}
	cursors, err := newCursors(parts)
	for err == nil && len(cursors) > 0 {
		var found copies
		found, err = w.next(&cursors)
		switch newest := found.newest[bystander]; {
		case err != nil:
		case !found.hasBucket || found.inUse && newest == nil:
			err = fmt.Errorf("the cut is incomplete: it lacks %s, or its bucket", found.key)
		case found.inUse && carries(newest):
			err = yield(newest)
		}
	}
	return err
}

// copies is what all parts have of one key.
type copies struct {
	key       object.Key
	newest    [ended + 1]*backup.Entry // by the role of their parts; nil if none of those has the object
	replied   []*object.Object
	hasBucket bool
	inUse     bool // by the newest copy of its bucket
}

// carries reports whether an entry, which may be nil, is more than a bare stub.
func carries(e *backup.Entry) bool { return e != nil && len(e.Value)+len(e.FollowUps) > 0 }

// newer returns the first of two entries, unless the second outranks it. Either may be nil.
func newer(a, b *backup.Entry) *backup.Entry {
	if a == nil || b != nil && b.Rank > a.Rank {
		return b
	}
	return a
}

// next reads all entries of the least key.
func (w *Whole) next(cs *cursors) (found copies, err error) {
	found.key = (*cs)[0].entries[0].Key
	var bucket backup.Rank
	bucket, found.hasBucket = w.buckets[found.key.Bucket()]
	for err == nil && len(*cs) > 0 && (*cs)[0].entries[0].Key == found.key {
		if e, role := &(*cs)[0].entries[0], (*cs)[0].role; e.Name {
			found.inUse = found.inUse || e.Rank == bucket
		} else if e.Rank == backup.Reply {
			found.replied = append(found.replied, &object.Object{Value: e.Value, Version: e.Version, FollowUps: e.FollowUps})
		} else {
			found.newest[role] = newer(found.newest[role], e)
		}
		err = cs.advance()
	}
	return found, err
}

// cursor is the rest of a part.
type cursor struct {
	read    Reader
	role    role
	entries []backup.Entry
}

func (c *cursor) fill() error {
	if len(c.entries) > 0 {
		return nil
	}
	page, err := c.read()
	if err == nil {
		c.entries = page.Entries
	}
	return err
}

// cursors is a heap of those that have entries left, with the least key on top.
type cursors []*cursor

func newCursors(parts []Reader) (cs cursors, err error) {
	for _, read := range parts {
		if err := cs.add(&cursor{read: read}); err != nil {
			return nil, err
		}
	}
	return cs, nil
}

func (cs *cursors) add(c *cursor) error {
	err := c.fill()
	if len(c.entries) > 0 {
		heap.Push(cs, c)
	}
	return err
}

// advance moves past the least entry.
func (cs *cursors) advance() error {
	top := (*cs)[0]
	top.entries = top.entries[1:]
	err := top.fill()
	if len(top.entries) > 0 {
		heap.Fix(cs, 0)
	} else {
		heap.Pop(cs)
	}
	return err
}

func (cs cursors) Len() int           { return len(cs) }
func (cs cursors) Less(i, j int) bool { return cs[i].entries[0].Key < cs[j].entries[0].Key }
func (cs cursors) Swap(i, j int)      { cs[i], cs[j] = cs[j], cs[i] }
func (cs *cursors) Push(c any)        { *cs = append(*cs, c.(*cursor)) }

func (cs *cursors) Pop() any {
	last := (*cs)[len(*cs)-1]
	*cs = (*cs)[:len(*cs)-1]
	return last
}
