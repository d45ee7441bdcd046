package shelf

import (
	"container/heap"
	"slices"
	"sort"

	"github.com/halden-market/fletch/internal/core/object"
)

// packedSet has packed objects in the order of their keys. The zero value is empty.
//
// Drafts, snapshots and walks each begin with a copy of it, made in one round of the core. A round that
// outlasts the election timeout costs the proxy its leadership, so a copy shares the pages.
//
// Invariants:
//   - No page is empty, and the keys ascend within pages and from one page to the next.
//   - A page never changes. It is replaced.
type packedSet struct {
	pages [][]packed
	count int
}

// pageObjects is the most that a page has. A change copies one page, and a copy of the set lists them all.
const pageObjects = 128

func (s *packedSet) clone() packedSet { return packedSet{slices.Clone(s.pages), s.count} }

// find tells where a key is, or else where it would be inserted.
func (s *packedSet) find(key object.Key) (page, slot int, found bool) {
	if s.count == 0 {
		return 0, 0, false
	}
	page = sort.Search(len(s.pages)-1, func(i int) bool { return s.pages[i+1][0].key() > key })
	objects := s.pages[page]
	slot = sort.Search(len(objects), func(i int) bool { return objects[i].key() >= key })
	return page, slot, slot < len(objects) && objects[slot].key() == key
}

// get returns "" if the object is not here.
func (s *packedSet) get(key object.Key) packed {
	if page, slot, found := s.find(key); found {
		return s.pages[page][slot]
	}
	return ""
}

// add takes an object that is not here.
func (s *packedSet) add(p packed) {
	page, slot, _ := s.find(p.key())
	if s.count == 0 {
		s.pages = [][]packed{nil}
	}
	s.count++
	objects := slices.Concat(s.pages[page][:slot], []packed{p}, s.pages[page][slot:])
	s.pages[page] = objects
	if len(objects) > pageObjects {
		const half = pageObjects / 2
		s.pages = slices.Replace(s.pages, page, page+1, slices.Clone(objects[:half]), slices.Clone(objects[half:]))
	}
}

// take removes an object and returns it, or "" if it is not here.
func (s *packedSet) take(key object.Key) packed {
	page, slot, found := s.find(key)
	if !found {
		return ""
	}
	s.count--
	objects := s.pages[page]
	if len(objects) == 1 {
		s.pages = slices.Delete(s.pages, page, page+1)
	} else {
		s.pages[page] = slices.Concat(objects[:slot], objects[slot+1:])
	}
	return objects[slot]
}

// all yields the objects in ascending order of key.
func (s *packedSet) all(yield func(packed) bool) {
	for _, page := range s.pages {
		for _, p := range page {
			if !yield(p) {
				return
			}
		}
	}
}

// Walk goes over the keys that a state held at one moment, in ascending order. The zero value is done.
// It keeps alive the packed objects that it has yet to reach, so finish it or drop it.
type Walk struct {
	pages    [][]packed // none is empty
	unpacked keyHeap
}

// Walk begins a walk over the objects. That takes time only for those that are unpacked.
func (s *State) Walk() Walk {
	w := Walk{pages: s.Objects.packed.clone().pages, unpacked: make(keyHeap, len(s.Objects.ring))}
	for i, u := range s.Objects.ring {
		w.unpacked[i] = u.Key
	}
	heap.Init(&w.unpacked)
	return w
}

// Done reports whether every key has been returned.
func (w *Walk) Done() bool { return len(w.pages)+len(w.unpacked) == 0 }

// Next returns the next key of a walk that is not done.
func (w *Walk) Next() object.Key {
	if len(w.pages) == 0 || len(w.unpacked) > 0 && w.unpacked[0] < w.pages[0][0].key() {
		key := w.unpacked[0]
		heap.Pop(&w.unpacked)
		return key
	}
	key := clone(w.pages[0][0].key())
	w.pages[0] = w.pages[0][1:]
	if len(w.pages[0]) == 0 {
		w.pages[0] = nil
		w.pages = w.pages[1:]
	}
	return key
}

// keyHeap implements heap.Interface. It leaves most of the work of sorting to the steps of a walk.
type keyHeap []object.Key

func (h *keyHeap) Len() int           { return len(*h) }
func (h *keyHeap) Less(i, j int) bool { return (*h)[i] < (*h)[j] }
func (h *keyHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *keyHeap) Push(any)           { panic("shelf: a walk takes no more keys") }

func (h *keyHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
