package shelf

import (
	"container/heap"
	"iter"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
)

// Names lists the first allocated names that have a prefix and sort after a key, and
// reports whether more follow. It leaves out reserved names. It costs one search in each
// bucket, and then only what it returns.
func (s *State) Names(prefix string, after object.Key, limit int) (names []object.Key, more bool) {
	for key := range s.entries(max(after+"\x00", object.Key(prefix))) {
		if !strings.HasPrefix(string(key), prefix) || key.Reserved() {
			break
		}
		if len(names) == limit {
			return names, true
		}
		names = append(names, clone(key))
	}
	return names, false
}

// entries yields those of all buckets, in order, from some name on. The names are not copies.
func (s *State) entries(from object.Key) iter.Seq2[object.Key, object.Place] {
	return func(yield func(object.Key, object.Place) bool) {
		var cursors cursors
		for _, bucket := range s.Buckets {
			if c := bucket.Directory.seek(from); c.valid() {
				cursors = append(cursors, new(c))
			}
		}
		heap.Init(&cursors)
		for len(cursors) > 0 && yield(cursors[0].key, cursors[0].place) {
			cursors[0].next()
			if cursors[0].valid() {
				heap.Fix(&cursors, 0)
			} else {
				heap.Pop(&cursors)
			}
		}
	}
}

// cursors is a heap of places in buckets, with the least name on top.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].key < h[j].key }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
