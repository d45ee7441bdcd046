package shelf

import (
	"bytes"
	"container/heap"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// packedSet has packed objects in the order of their keys. The zero value is empty.
//
// Drafts, snapshots and walks each begin with a copy of it, made in one round of the core. A round that
// outlasts the election timeout costs the proxy its leadership, so a copy shares the pages.
//
// Invariants:
//   - No page is empty, and the keys ascend within pages and from one page to the next.
//   - A page changes only while no copy has it. Otherwise it is replaced.
type packedSet struct {
	pages []page
	count int
	// copies counts the clones that were made of this set, and of those that it is a clone of.
	copies uint64
}

// page has what a search needs apart from its objects, since each of those that it touched would be a miss of the processor's caches.
type page struct {
	first   object.Key
	objects []packed
	tags    []byte // tagOf each object's key
	madeAt  uint64 // the set's copies when its slices were made. If those are still as many, nobody shares them
}

// pageObjects is the most that a page has. The first change after a copy of the set copies one page, and that copy lists them all.
const pageObjects = 128

func tagOf(key object.Key) byte { return byte(xxhash.Sum64String(string(key))) }

// slotOf is -1 if the key is not here.
func (p *page) slotOf(key object.Key) int {
	tag := tagOf(key)
	for slot := 0; ; slot++ {
		skipped := bytes.IndexByte(p.tags[slot:], tag)
		if skipped < 0 {
			return -1
		}
		slot += skipped
		if p.objects[slot].key() == key {
			return slot
		}
	}
}

// before counts the objects whose keys are less than one.
func (p *page) before(key object.Key) int {
	return sort.Search(len(p.objects), func(i int) bool { return p.objects[i].key() >= key })
}

// part is a copy of some of a page's objects.
func (s *packedSet) part(p *page, from, to int) page {
	return page{p.objects[from].key(), slices.Clone(p.objects[from:to]), slices.Clone(p.tags[from:to]), s.copies}
}

// own returns a page that may be changed.
func (s *packedSet) own(at int) *page {
	p := &s.pages[at]
	if p.madeAt != s.copies {
		*p = s.part(p, 0, len(p.objects))
	}
	return p
}

func (s *packedSet) clone() packedSet {
	s.copies++
	return packedSet{slices.Clone(s.pages), s.count, s.copies}
}

// pageFor is the index of the only page that can have a key. The set must not be empty.
func (s *packedSet) pageFor(key object.Key) int {
	return sort.Search(len(s.pages)-1, func(i int) bool { return s.pages[i+1].first > key })
}

func (s *packedSet) pagesBetween(first, last object.Key) []page {
	if s.count == 0 || last < first {
		return nil
	}
	return s.pages[s.pageFor(first) : s.pageFor(last)+1]
}

// find tells where a key is. The slot is -1 if it is not here.
func (s *packedSet) find(key object.Key) (at, slot int) {
	if s.count == 0 {
		return 0, -1
	}
	at = s.pageFor(key)
	return at, s.pages[at].slotOf(key)
}

// get returns "" if the object is not here.
func (s *packedSet) get(key object.Key) packed {
	if at, slot := s.find(key); slot >= 0 {
		return s.pages[at].objects[slot]
	}
	return ""
}

// add takes an object that is not here.
func (s *packedSet) add(o packed) {
	key := o.key()
	if s.follows(key) {
		s.push(key, o)
		return
	}
	s.count++
	at := s.pageFor(key)
	if p := &s.pages[at]; len(p.objects) == pageObjects {
		s.pages = slices.Replace(s.pages, at, at+1, s.part(p, 0, pageObjects/2), s.part(p, pageObjects/2, pageObjects))
		at = s.pageFor(key)
	}
	p := s.own(at)
	slot := p.before(key)
	p.objects, p.tags = slices.Insert(p.objects, slot, o), slices.Insert(p.tags, slot, tagOf(key))
	p.first = p.objects[0].key()
}

// follows reports whether a key comes after all that are here, as each one of a snapshot does.
func (s *packedSet) follows(key object.Key) bool {
	if s.count == 0 {
		return true
	}
	last := s.pages[len(s.pages)-1].objects
	return last[len(last)-1].key() < key
}

// push adds an object that follows, and leaves full pages behind.
func (s *packedSet) push(key object.Key, o packed) {
	if s.count == 0 || len(s.pages[len(s.pages)-1].objects) == pageObjects {
		s.pages = append(s.pages, page{first: key, madeAt: s.copies})
	}
	s.count++
	p := s.own(len(s.pages) - 1)
	p.objects, p.tags = append(p.objects, o), append(p.tags, tagOf(key))
}

// take removes an object and returns it, or "" if it is not here.
func (s *packedSet) take(key object.Key) packed {
	at, slot := s.find(key)
	if slot < 0 {
		return ""
	}
	s.count--
	o := s.pages[at].objects[slot]
	if len(s.pages[at].objects) == 1 {
		s.pages = slices.Delete(s.pages, at, at+1)
		return o
	}
	p := s.own(at)
	p.objects, p.tags = slices.Delete(p.objects, slot, slot+1), slices.Delete(p.tags, slot, slot+1)
	p.first = p.objects[0].key()
	if 4*len(p.objects) < cap(p.objects) {
		*p = s.part(p, 0, len(p.objects))
	}
	return o
}

// all yields the objects in ascending order of key.
func (s *packedSet) all(yield func(packed) bool) {
	for _, p := range s.pages {
		for _, o := range p.objects {
			if !yield(o) {
				return
			}
		}
	}
}

// Walk goes over the keys that a state held at one moment, in ascending order. The zero value is done.
// It keeps alive the packed objects that it has yet to reach, so finish it or drop it.
type Walk struct {
	pages    []page // only their objects count, and none is without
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
	if len(w.pages) == 0 || len(w.unpacked) > 0 && w.unpacked[0] < w.pages[0].objects[0].key() {
		key := w.unpacked[0]
		heap.Pop(&w.unpacked)
		return key
	}
	key := clone(w.pages[0].objects[0].key())
	w.skip(1)
	return key
}

// skip passes some objects of the first page.
func (w *Walk) skip(objects int) {
	w.pages[0].objects = w.pages[0].objects[objects:]
	if len(w.pages[0].objects) == 0 {
		w.pages[0] = page{}
		w.pages = w.pages[1:]
	}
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
