package shelf

import (
	"container/heap"
	"strings"

	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// Names lists the first allocated names that have a prefix and sort after a key, and
// reports whether more follow. It leaves out reserved names. It costs one search in each
// bucket, and then only what it returns.
func (s *State) Names(prefix string, after object.Key, limit int) (names []object.Key, more bool) {
	var cursors cursors
	for _, bucket := range s.Buckets {
		if c := bucket.Directory.tree.Iter(); c.Seek(max(after+"\x00", object.Key(prefix))) {
			cursors = append(cursors, &c)
		}
	}
	heap.Init(&cursors)
	for len(cursors) > 0 && strings.HasPrefix(string(cursors[0].Key()), prefix) && !cursors[0].Key().Reserved() {
		if len(names) == limit {
			return names, true
		}
		names = append(names, cursors[0].Key())
		if cursors[0].Next() {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	return names, false
}

type cursor = btree.MapIter[object.Key, object.Place]

// cursors is a heap of places in buckets, with the least name on top.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].Key() < h[j].Key() }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// Directory maps a bucket's names to places, in order. The zero value is empty.
type Directory struct {
	tree btree.Map[object.Key, object.Place]
}

// All yields the entries in ascending order of name.
func (d *Directory) All(yield func(object.Key, object.Place) bool) { d.tree.Scan(yield) }

// Arrows lists the entries in ascending order of name.
func (d *Directory) Arrows() []object.Arrow {
	arrows := make([]object.Arrow, 0, d.tree.Len())
	for key, place := range d.All {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	return arrows
}

// clone takes constant time. The two share their nodes, and each copies one before it changes it.
func (d *Directory) clone() Directory { return Directory{*d.tree.Copy()} }

func directoryOf(arrows []object.Arrow) (d Directory) {
	for _, a := range arrows {
		d.tree.Load(a.Key, a.Place)
	}
	return d
}

// Walk goes over the keys that a draft held at one moment, in ascending order.
// The zero value is done.
type Walk struct {
	left *btree.Set[object.Key]
}

// Walk begins a walk over a draft's objects. That takes time only for the visitors among them.
func (s *State) Walk() Walk { return Walk{s.order.all().Copy()} }

// Done reports whether every key has been returned.
func (w Walk) Done() bool { return w.left == nil || w.left.Len() == 0 }

// Next returns the next key of a walk that is not done.
func (w Walk) Next() object.Key {
	key, _ := w.left.PopMin()
	return key
}
