// Package arrow holds a proxy's soft state about objects that are elsewhere: its
// arrows, and the requests that merge and queue behind them.
//
// An arrow names the shelf that an object last went to, stamped with the object's
// move count. Which neighbour it points to follows from the tree, so it stays
// right when the tree heals or the shelf fails over. A request takes the newest
// arrow that it meets, and so cannot go in circles. Any of this state can be
// lost at no cost but a detour by way of the key's bucket.
package arrow

import "github.com/halden-market/fletch/internal/object"

// Table is a bounded set of arrows. When it fills up, it forgets those that were
// not used since it last did.
type Table struct {
	limit        int
	young, older map[object.Key]object.Place
}

// NewTable returns a table for about limit arrows.
func NewTable(limit int) *Table {
	return &Table{limit: limit / 2, young: map[object.Key]object.Place{}}
}

// Place is where the arrow for a key points, or zero without one.
func (t *Table) Place(key object.Key) object.Place {
	place, found := t.young[key]
	if !found {
		if place, found = t.older[key]; found {
			t.Set(key, place)
		}
	}
	return place
}

// Turn points an arrow to a place, unless it knows a newer one.
func (t *Table) Turn(key object.Key, place object.Place) {
	if place.Moves > t.Place(key).Moves {
		t.Set(key, place)
	}
}

// Set points an arrow to a place, whatever it knew.
func (t *Table) Set(key object.Key, place object.Place) {
	if len(t.young) >= t.limit {
		t.young, t.older = map[object.Key]object.Place{}, t.young
	}
	t.young[key] = place
	delete(t.older, key)
}

// Len counts the arrows.
func (t *Table) Len() int { return len(t.young) + len(t.older) }
