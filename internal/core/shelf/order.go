package shelf

import (
	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// keyOrder has the keys of a draft's objects, so that a leader can walk over them. Most
// visitors leave in the round in which they came, so they are sorted only when a walk begins.
//
// Invariant: each key is in exactly one of the two sets.
type keyOrder struct {
	sorted   btree.Set[object.Key]
	visitors map[object.Key]struct{}
}

// newKeyOrder takes keys in ascending order.
func newKeyOrder(keys []object.Key) *keyOrder {
	order := &keyOrder{visitors: map[object.Key]struct{}{}}
	for _, key := range keys {
		order.sorted.Load(key)
	}
	return order
}

func (k *keyOrder) add(o *object.Object) {
	if o.Home != 0 {
		k.visitors[o.Key] = struct{}{}
	} else {
		k.sorted.Insert(o.Key)
	}
}

func (k *keyOrder) remove(key object.Key) {
	if _, visits := k.visitors[key]; visits {
		delete(k.visitors, key)
	} else {
		k.sorted.Delete(key)
	}
}

// all sorts in the visitors, and returns every key.
func (k *keyOrder) all() *btree.Set[object.Key] {
	for key := range k.visitors {
		k.sorted.Insert(key)
	}
	clear(k.visitors)
	return &k.sorted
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
