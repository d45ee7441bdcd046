package followup

import (
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// LateAfter is how long after its time a follow-up that has not been done counts as late.
const LateAfter = object.Millis(5000)

// entry is a follow-up as its shelf's leader knows it.
type entry struct {
	*object.FollowUp
	// keyBits has the bitsOf each of its keys. A search by key goes over all entries, and seldom has to look further than this.
	keyBits uint64
	carrier object.Key
	addedAt time.Duration // when this leader found it committed

	queue  *queue        // the one that it waits in, if any
	next   object.Millis // when it may start, by that queue's clock
	misses uint8         // attempts in a row that have not got to run it
}

func (e *entry) late(now object.Millis) bool { return e.Due() < now-LateAfter }

// index has the committed follow-ups of a shelf by ID, which is also by the time when they are due.
type index struct {
	pending, failed *btree.BTreeG[*entry]
}

func newIndex() index {
	byID := func(a, b *entry) bool { return a.ID.Compare(b.ID) < 0 }
	return index{newTree(byID), newTree(byID)}
}

func newTree(less func(a, b *entry) bool) *btree.BTreeG[*entry] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

func (x index) treeOf(f *object.FollowUp) *btree.BTreeG[*entry] {
	if f.Progress.Failed {
		return x.failed
	}
	return x.pending
}

func (x index) len() int { return x.pending.Len() + x.failed.Len() }

func (x index) add(e *entry) {
	for _, key := range e.Keys {
		e.keyBits |= bitsOf(key)
	}
	x.treeOf(e.FollowUp).Set(e)
}

func bitsOf(key object.Key) uint64 {
	hash := xxhash.Sum64String(string(key))
	return 1<<(hash%64) | 1<<(hash/64%64)
}

// naming returns a test of whether a follow-up names a key. With no key, all pass.
func naming(key object.Key) func(*entry) bool {
	bits := bitsOf(key)
	return func(e *entry) bool { return key == "" || e.keyBits&bits == bits && slices.Contains(e.Keys, key) }
}

func (x index) find(f *object.FollowUp) *entry {
	e, _ := x.treeOf(f).Get(&entry{FollowUp: f})
	return e
}

func (x index) remove(f *object.FollowUp) *entry {
	e, _ := x.treeOf(f).Delete(&entry{FollowUp: f})
	return e
}

// late counts the pending ones that are late at some time.
func (x index) late(now object.Millis) int {
	return sort.Search(x.pending.Len(), func(i int) bool {
		e, _ := x.pending.GetAt(i)
		return !e.late(now)
	})
}
