package locate

import (
	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// An arrow names the shelf that an object last went to, stamped with the object's
// move count. Which neighbour it points to follows from the tree, so it stays
// right when the tree heals or the shelf fails over. A request takes the newest
// arrow that it meets, and so cannot go in circles. Any of this state can be
// lost at no cost but a detour by way of the key's bucket.

// Arrows is a bounded set of arrows. When it fills up, it forgets those that were
// not used since it last did.
//
// It knows keys only by their digests, so it has nothing for the garbage collector to
// trace. Two keys with one digest would share an arrow, which is safe: any arrow may be wrong.
type Arrows struct {
	limit        int
	young, older map[digest]object.Place
}

type digest uint64

func digestOf(key object.Key) digest { return digest(xxhash.Sum64String(string(key))) }

// NewArrows returns a table for about limit arrows.
func NewArrows(limit int) *Arrows {
	return &Arrows{limit: limit / 2, young: map[digest]object.Place{}}
}

// Place is where the arrow for a key points, or zero without one.
func (t *Arrows) Place(key object.Key) object.Place { return t.get(digestOf(key)) }

// Turn points an arrow to a place, unless it knows a newer one.
func (t *Arrows) Turn(key object.Key, place object.Place) {
	if d := digestOf(key); place.Moves > t.get(d).Moves {
		t.set(d, place)
	}
}

// Forget drops the arrow for a key.
func (t *Arrows) Forget(key object.Key) {
	d := digestOf(key)
	delete(t.young, d)
	delete(t.older, d)
}

func (t *Arrows) get(d digest) object.Place {
	place, found := t.young[d]
	if !found {
		if place, found = t.older[d]; found {
			t.set(d, place)
		}
	}
	return place
}

func (t *Arrows) set(d digest, place object.Place) {
	if len(t.young) >= t.limit {
		t.young, t.older = map[digest]object.Place{}, t.young
	}
	t.young[d] = place
	delete(t.older, d)
}

// Len counts the arrows.
func (t *Arrows) Len() int { return len(t.young) + len(t.older) }
